# B83: TypeScript types from the OpenAPI description failed to compile

**Found by** a model tester.

**Cause.** The Arrow body had no schema, which made every answer `unknown`. A row was an object without properties.

**Fix.** A row may have any columns, and a search names its Arrow form only in words. A first fix described that form as binary, and was not compiled.
Every answer was then an object or a string, so `tsc` still refused `answer.hits`.

**Test.** `test_a_client_with_generated_types_compiles_and_runs`.
