# rollback-list-omits-public-urls: The steps for going back omitted a new option

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A node with `public-urls` that went back to 0.6.0 by the guide exited with 2 and stayed down.

**Cause.** The guide's list of new options was written by hand.

**Fix.** The guide now describes going back to 0.7.0, and a test compares its steps with the options of both programs.

**Test.** `test_steps_for_going_back_name_every_new_option`.
