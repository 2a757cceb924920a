rpstore_add_test(admin rpstore_admin)
