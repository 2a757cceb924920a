# import-rewrites-invalid-utf8: `import` stored some invalid UTF-8 as escapes

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The bytes `F4 90 80 80` were stored as 16 characters.

**Cause.** glibc's iconv accepts code points above U+10FFFF.

**Fix.** Each decoded line passes `IsValidUtf8`.

**Tests.** `ImportLayoutTest.CodePointBeyondUnicodeIsInvalid`.
