# b11-reboot-needs-flag: Two pages disagreed on the command after a reboot with one member lost

**Found by** an independent model-run reading of the manual.

**Symptom.** The guarantees named plain `node remove --dead`, and the runbook `--accept-data-loss`. The program requires the flag there.

**Why the stronger reading is impossible.** A reboot erases the witness, so the rebooted replica cannot show that its disk is current. If it is an old copy,
a write that only it and the lost member acknowledged is gone. The two survivors have the same files and messages in both cases, so a command that promises
no loss must refuse both.

**Fix.** The guarantees name the flag, and say that it loses nothing unless a disk is an old copy.
