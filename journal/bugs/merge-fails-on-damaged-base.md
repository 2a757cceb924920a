# merge-fails-on-damaged-base: A merge restored nothing if the recovery's survivor had a damaged block

**Found by** a model-run test.

**Symptom.** After a forced recovery from a survivor with damage beyond its parity, `restore --base` exited with 3 and restored none of ten missed writes outside the damaged keys. 0.7.0 restored all.

**Cause.** The [search for later erasures](salvage-merge-revives-erased-keys.md) read a change window to the end of the base's range. Such a window rereads the records of a recovered range, including the damaged block.

**Fix.** The windows leave out the base's unreadable ranges, and a key inside one is read alone. Damage or an outage that began after the recovery still stops the merge with an error; `--from` and `--to` avoid it.

**Tests.** `LaterErasureFinderTest.WindowsSkipTheUnreadableKeysOfTheBase`.
