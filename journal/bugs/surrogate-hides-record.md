# surrogate-hides-record: A filter omitted records with half an emoji in any member (fixed)

**Found by:** an independent model-run test of queries and HTTP.

**Symptom:** `event=lost` did not match `{"event":"lost","note":"\ud83d"}`, and no error said so. A JavaScript program writes such a value when it truncates a text inside a character.

**Cause:** The member reader took an unpaired surrogate for invalid JSON, so the record had no members. The grammar of RFC 8259 allows it. The reader's tests compared it with two libraries that refuse it too.

**Fix:** The cell keeps the six characters of the escape. U+FFFD would lose them from `--columns all`, and a three-byte encoding would make a string column invalid UTF-8.

**Test:** `RecordQueryTest.UnpairedSurrogateKeepsItsEscapeAndTheOtherMembers`.
