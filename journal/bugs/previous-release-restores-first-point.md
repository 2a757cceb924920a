# previous-release-restores-first-point: The root of a chain looked like a complete plain backup (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** `restore` of 0.6.0 restored only point 1 of a chain that had begun as a plain backup, and exited with 0. Later releases did the same with a copy that lacked the subdirectories.

**Cause:** The conversion added files only below the root.

**Fix:** Every run makes sure that the root has `part-99999999.rpbackup`. All releases count the parts' names, and so find a plain backup incomplete; 0.8.0 names the cause. A chain of 0.7.0 gets the file with its next run, and 0.7.0 still reads it.

**Rejected:** moving the parts below `parts/`, and replacing the first by a later format. It is not atomic, and copies everything on S3.

**Test:** `test_root_of_a_chain_is_no_plain_backup`.
