# moved-keys-wait-for-unavailable-group: Writes to available ranges failed with their former group

**Found by** a model-run test, as this bug and as `outdated-survivor-blocks-moved-ranges`.

**Symptom.** Ranges had moved from a group that then lost its quorum. A batch of one lost key and five moved ones failed for all six, however often it was repeated.
Through a survivor of that group with an outdated state, 12 of 12 puts of moved keys failed.

**Cause.** A request is routed by its first key, so nothing checked the owner of a key behind a lost one. A node takes any local replica that has the key for the owner, however old, and teaches that to the client.

**Fix.** Once a group has failed for 750 ms, its queue asks the index for the owner of one queued range after another, and routes its parts again if one has moved. Such a look-up ignores the recipient's replicas, also in 0.7.0.
Letting the survivor forward the write through the index was rejected: for a range that is really lost, it would go to a silent member, and a certain refusal would become an unknown outcome.

**Cost.** While a group fails, each client that has writes for it sends one look-up for each of their buckets every 750 ms, at most 50 a second.

**What remains.** Without `index` addressing, an outdated survivor still answers the look-up itself. `locate` through it names the former owner.

**Tests.** `MovedRangeWriteTest`.
