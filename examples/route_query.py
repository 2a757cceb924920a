"""Inserts a parcel scan and queries its route, on the cluster in RPSTORE_SEEDS or the local one."""

from datetime import datetime, timezone

import rpstore


def main() -> None:
    day = datetime(2027, 1, 8, tzinfo=timezone.utc)
    with rpstore.Client() as client:
        key = rpstore.encode_key("R17", day.replace(hour=7), "parcel-python")
        client.insert(key, "loaded in Oslo")
        for key, value in client.scan_route("R17", day.replace(hour=6), day.replace(hour=9)):
            print(rpstore.decode_key(key).record_id, value.decode())


if __name__ == "__main__":
    main()
