rpstore_add_test(lease rpstore_lease)
