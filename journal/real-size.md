# The real size

## Question that one machine cannot answer

With 200 million records on each server of 4 GiB, retention and cold scans, does the scan p99 stay within 1.3 times that of data in memory, also while a lost server is rebuilt?
Twenty-four such servers need 290 GB of disk, and each its own page cache and disk queue.

## A first run that measured nothing

The load of 1.64 billion records (8efb7cf6) kept the servers saturated for 280 s, and then slowed down and missed its 420 s. The file systems reported a capacity of 252 GB, of which only 24 were available,
so 10 GB of data put most servers under disk pressure: leaderships and replicas began to move between equally full servers. The next run used a file system of 20 GiB on each server.
