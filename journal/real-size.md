# The real size

## Question that one machine cannot answer

With 200 million records on each server of 4 GiB, retention and cold scans, does the scan p99 stay within 1.3 times that of data in memory, also while a lost server is rebuilt?
Twenty-four such servers need 290 GB of disk, and each its own page cache and disk queue.
