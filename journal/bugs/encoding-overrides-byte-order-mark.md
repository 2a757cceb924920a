# encoding-overrides-byte-order-mark: `--encoding windows-1252` garbled a file with the byte order mark of UTF-8

**Found by** a model-run test.

**Symptom.** The route `Tromsø-7` was stored as `TromsÃ¸-7`, with exit status 0.

**Cause.** The mark was looked for only in the decoded text.

**Fix.** A line that starts with the misdecoded mark stops the import.

**Tests.** `ImportLayoutTest.ByteOrderMarkContradictsAnotherEncoding`.
