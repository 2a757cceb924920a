# import-rewrites-invalid-utf8: `import` stored some invalid UTF-8 as escapes

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The bytes `F4 90 80 80` were stored as 16 characters. With `--encoding windows-1252`, a file with the byte order mark of UTF-8 was stored garbled.

**Cause.** glibc's iconv accepts code points above U+10FFFF, and nothing compared a byte order mark with `--encoding`.

**Fix.** Each decoded line passes `IsValidUtf8`. A line that starts with a misdecoded mark stops the import.

**Tests.** `ImportLayoutTest.CodePointBeyondUnicodeIsInvalid` and `ByteOrderMarkContradictsAnotherEncoding`.
