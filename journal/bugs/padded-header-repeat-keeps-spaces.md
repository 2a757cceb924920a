# padded-header-repeat-keeps-spaces: Rows below a padded second header kept their padding

**Found by** a model-run test.

**Symptom.** The key `"P2     "` was stored, with exit status 0.

**Cause.** A repeated header was compared after trimming, while the first one's dialect stayed.

**Fix.** A header whose padding differs from the first stops the import.

**Tests.** `ImportLayoutTest.HeaderWithOtherPaddingStopsTheImport`.
