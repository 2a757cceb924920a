# config-set-waits-for-silent-node: With one of three nodes silent, `config set` took 9 to 12 s

**Found by** an independent model-run test of the fix for `delayed-retention-deletes`. No release had it.

**Symptom.** With a timeout of 5 s, every `config set` ended as `outcome_unknown`.

**Cause.** Each of the three exchanges waited 3 s for a third clock, which only the first one needs.

**Fix.** The first waits 200 ms for it, and the others end at a majority. A retention's reply reuses the last survey. Until gossip calls the
node down, each survey still waits 2 s for it, so a retention change with a 5 s timeout can need a repetition then.

A group that changed its leader during that wait looked unavailable, and the period was refused. The check now takes up to three surveys.

**Tests.** `SettingChangeTest.OnePausedNodeOfThreeDelaysNoChange` and `LeaderChangeDuringTheCheckRefusesNoPeriod`.
