# import-refuses-unpaired-surrogate: `import` refused a JSON line with an unpaired surrogate as a syntax error (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `{"key":"P2","note":"wet \ud83d"}` stopped the import, although `put` stores it and filters match it.

**Cause.** Boost.JSON refuses what RFC 8259 allows.

**Fix.** A refused line is parsed again with those escapes replaced, and stored verbatim. A member with one is an error only if it is decoded into a key or a value, and the error names it. A batch of the HTTP API decodes every member, so its error names the cause.

**Alternatives.** Parsing every line with the reader of queries would change the text of nested values and of default ids, on which stored records depend.

**Test.** `JsonImportTest.UnpairedSurrogateIsRefusedOnlyInADecodedMember`, and `json_members_fuzzer`, which no longer exempts such input.
