# A second stop right after a start lost the handover

**Found by** a model tester of [the handover](restart-with-one-coordinator-down.md).

**How it showed.** With one of three coordinators down, another got SIGTERM about 0.1 s after its start. After its next start the catalog stayed unavailable.

**Cause.** The issuer had confirmed the token to that start, and would confirm it to no other. The replica had not received the answer, so it asked for no new token.

**Fix.** A replica that stops before its survey has succeeded sends its stored token with the request. The issuer gives a new one only if it confirms that one, by the rule of the survey.

**Tests.** `StopBeforeConfirmation` and `StopCannotRenewUsedToken` of `TestHandover`.

**Cost.** Such a stop also takes up to 3 s longer if no other voter answers.
