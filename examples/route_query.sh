#!/usr/bin/env bash
# Inserts a parcel scan and queries its route. Usage: route_query.sh URL [CURL_OPTION...]
set -euo pipefail
url=$1
shift

curl -sS --fail-with-body "$@" --data-binary 'loaded in Oslo' \
  "$url/v1/record?route=R17&time=2027-01-08T07:00:00Z&id=parcel-curl"
curl -sS --fail-with-body "$@" \
  "$url/v1/records?route=R17&since=2027-01-08T06:00:00Z&until=2027-01-08T09:00:00Z"
