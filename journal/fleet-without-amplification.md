# The fleet after the work on saturated servers

## Question that one machine cannot answer

The fleet model attributes the [lasting saturation on 408 servers](fleet-with-tls.md#408-servers) to requests that multiply with the number of servers, and [60 servers did not reproduce it](slow-servers.md).
Do the changes that end it in the model also end it on the largest cluster available, and what limits the scan p99 there afterwards?
