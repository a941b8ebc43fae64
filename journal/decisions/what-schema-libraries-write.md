# What schema libraries write

## Problem

The compiler knew JSON Schema, and took any other word for a note. OpenAI's Node client writes
`"nullable": true` for zod 3, so null was barred, and a model that meant `{"age": null}` invented a number.
Reading the standard could not have found this.

## Method

1,162 schemas were generated, of which 368 differ. Each library's own validator judged 53 values under each,
and the grammar was held against those verdicts. The libraries were zod 3.25 and 4.7 (through openai 4.104 and 6.49,
zod-to-json-schema 3.25, LangChain 1.5, the AI SDK 6 and zod's own targets), TypeBox 0.34, valibot 1.6, ArkType 3.0, Effect 3.22, Joi 18,
Yup 1.7 and pydantic 2.14 (alone, and through openai and LangChain). `tests/api/library-schemas.json` keeps them.

| Found | Was | Is |
|---|---|---|
| `nullable`, beside `type`, `enum`, `anyOf` or `allOf` | Null was barred | A choice between null and the rest |
| `"not": {}`, for an optional or impossible value | 400 | Nothing fits it |
| pydantic's `ge`, `gt`, `le`, `lt` and `multiple_of`, when a validator comes first | Ignored | Enforced, and refused for a date |
| `contentEncoding: base64`, and the formats `base64`, `ipvanyaddress`, `fraction`, `int64` | Ignored | Enforced |
| `contentSchema`, `max_digits`, and the formats `jwt` and `ipv4network` | Ignored | Refused by name |

Now 326 are honoured and 42 refused. `uniqueItems` accounts for 10 of those, and `not` for 9.

## Options

- **`nullable` as OpenAPI 3.0.3 defines it,** which only adds null to a `type` beside it. Libraries write it beside an
  `enum` that lacks null, and beside `allOf` with no `type`, and mean null in both. So it applies to the whole schema.
- **Refusing every unknown word or format.** Schemas are full of notes, such as `x-` keys and `format: password`, and
  programs that work would stop. The words that validators act on are listed instead.
- **Following the library where its schema says something else.** zod's `time()` takes no offset, but writes
  `format: time`, which demands one. The server sees only the schema, so the schema wins. The test data marks such values `?`.

## The compiler is frozen

Each change raises the version of the rules, and so reloads every model. The promise is now that an answer which ends in `stop` is
valid. The expected failures for spellings such as `0.5e2` became passing tests of the limit. One fix was weighed:
refusing every `multipleOf` whose multiples cannot be listed would end the rare `model_error` with long digit tokens. It would
also refuse steps such as 604800, which work.
