# A `Control` stayed with a bad loader, and sent NaN as null

Found by an independent tester, a model: `control-threads-never-leave-a-hung-loader.py`, `control-sticks-to-a-loader-with-a-bad-certificate.py` and `share-of-nan-promotes-the-canary.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Two threads raised `NoLoaderError` beside a sound leader | Each failure advanced one shared position, so two failures led back to the hung loader | Each call walks the list itself, from the loader that answered last |
| One loader's expired certificate failed every later call | That error was raised before moving on | It is raised once every loader has given it |
| `promote(share=nan)` gave the canary all traffic | JSON has null for it, which means no share | A float that is not finite is refused |

**Tests.** `tests/client/test_several_loaders.py`. **Cost.** None.
