# package-deletes-previous-library: Upgrading the package deleted the library of existing C++ programs (fixed)

**Found by** an independent model-run inspection of the package.

**Symptom.** The package of 0.7.0 has only `librpstore.so.0.7`, so dpkg deletes `librpstore.so.0.6`. A C++ client on that machine would fail at its next start,
although clients of 0.6.0 must keep working.

**Options.** Debian's remedy is one package for each SONAME, but the package of 0.6.0 already owns its library. Keeping the SONAME is wrong, since `ScanOptions` has grown.

**Fix.** `preinst` makes a hard link to the old library, `ldconfig` links the SONAME to it, and `postrm` deletes both when the package is removed.

**Not covered.** Going back deletes `librpstore.so.0.7`, and the scripts of 0.6.0 do not remove the hard link.

**Test.** `test_package_keeps_the_library_of_the_previous_release_until_its_removal` runs the two scripts and `ldconfig` on a scratch root. It does not run dpkg's installation.
