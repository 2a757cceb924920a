# restore-needs-write-access: a backup could not be restored or verified from read-only storage

**Found by:** an independent model-run test of import, backup, retention and upgrade.

**Symptom:** `restore` exited 2, as for a damaged backup.

**Cause:** The file system opened every file for writing.

**Fix:** Parts are opened with `OpenMode::kReadOnly`.

**Test:** `test_backup_is_read_without_write_access`.
