# k30-library-soname: A program built for an earlier librpstore loaded a later one and crashed

**Found by** an independent model-run test of suspected bugs.

**Symptom.** A program built for 0.4.0 ended with SIGSEGV after the package was upgraded to 0.5.0.

**Cause.** The public structs had grown, but the SONAME had only the major version, 0.

**Fix.** The SONAME and the CMake package's compatibility include the minor version, so the loader refuses the old program.

**Test.** `test_library_name_has_the_minor_version`.
