# retention-years-omit-leap-days: `retention 5y` expired records up to two days before their fifth anniversary (fixed)

**Found by** an independent model-run review of 0.7.0.

**Symptom.** `config get` showed 43800h, which is 1,825 days.

**Cause.** A year was 365 days.

**Fix.** `init` and `config set` add one day for every four years or part of them, and store the period in hours.

**Alternatives.** A longer year in the parser would also correct stored settings. But nodes of 0.7.0 would read the same text as another period, and a leader whose peer disagrees logs no cutoff.

**Cost.** A period that 0.7.0 has stored stays short until it is set again.

**Test.** `test_years_of_retention_include_their_leap_days`.
