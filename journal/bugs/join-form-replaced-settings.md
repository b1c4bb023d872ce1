# The form for joining replaced the settings of a copied directory

**Found by** a model tester, from the code, and confirmed in a browser.

**Symptom.** A volunteer who chose their copied directory on another computer got a quota of 50 GB and automatic updates, whatever they had set.

**Cause.** The page sent every field, and the program could not tell a default from a choice.

**Fix.** The page sends the changed fields apart from the others, which apply only to a directory without a peer. The monthly cap has no default, so it always applies.

**Test.** `TestJoinWithCopiedDirectoryKeepsItsSettings`.

**Cost.** To give a copied directory exactly a default value, the volunteer changes it in the settings after joining.
