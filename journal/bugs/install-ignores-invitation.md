# `peer service install` succeeded for a peer that could not connect

**Found by** a model tester of the operator's tools. An expelled peer was installed with a new invitation, and another with a name of 71 bytes. Both commands reported success, and every gateway refused both services.

**Cause.** The installation skipped the invitation if the directory had any identity, and a service starts without one. Only gateways checked the name.

**Fix.** With a new invitation, the installation asks a gateway whether the stored identity is valid, and enrols again if it is not. It checks the name and the ISP as a gateway does.

**Test.** `TestInstallationLeavesPeerThatGatewaysAdmit`.

**Cost.** An installation with a new invitation needs a reachable gateway.
