# A hanging bucket stops another bucket's archive

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** While two models' uploads hung, a third model's sound bucket got nothing, and its versions were skipped.

**Cause.** All archives shared a store's 16 turns.

**Fix.** Each archive has one turn of its own, beside 15 that are shared. A cap for each archive would only have taken more hanging ones.

**Test.** `archives_that_hang_hold_up_no_other`.

**Cost.** Up to one more extent in a store's memory for each further archive.
