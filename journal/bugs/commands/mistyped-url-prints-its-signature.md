# A mistyped signed URL printed its signature

Found by an independent tester, a model: `fixes-text`, `mistyped-url-prints-its-signature.py`.

**How it showed.** `check` on a plan with `model = "https//HOST/m?sig=SECRET"` quoted all of it as a missing folder.

**Cause.** `is_url` knew a mistyped URL by its password, but not by its query.

**Fix.** Text with `?name=` counts as a URL too, unless it starts as only a path does.

**Tests.** `tests/cli/test_mistyped_signed_urls.py`.

**Cost.** A relative folder with `?name=` in its name needs `./` before it.
