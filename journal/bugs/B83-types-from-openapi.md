# B83: TypeScript types from the OpenAPI description failed to compile

**Found by** a model tester.

**Cause.** The Arrow body had no schema, which made every answer `unknown`. A row was an object without properties.

**Fix.** The Arrow body is binary, and a row may have any columns.

**Test.** `test_generated_types_know_every_body_and_let_a_row_have_columns`.
