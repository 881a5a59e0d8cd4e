# L615: consent survives an unsafe library

**Found by** a model tester, in release 0.6.0.

**How it showed.** It was found by reading. A snapshot whose `iceberg-version` showed a Java library before 1.10 suspended the consent only if a Trino had written it.

**Cause.** The check looked for Trino's query id first.

**Fix.** Any snapshot that names such a library suspends it. So does one that names a Java build without a number. Other libraries' versions, such as Go's, do not count.

**Cost.** A table that an old Spark or Flink writes gets no commits, whatever the operator has said.

**Test.** `test_any_engine_that_names_an_old_java_library_suspends_it` in `tests/catalogs/test_consent.py`.
