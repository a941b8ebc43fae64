# Behind nginx, a rolling restart of the gateways gave 502s

Found by an independent tester, a model: `clients2`, find 3, `nginx-refuses-in-a-rolling-restart.py`.

**How it showed.** With every setting of the guide, 73 of 495 requests failed. The shipped HAProxy lost none.

**Cause.** nginx has no active checks, and bars a server for 10 s after one refused connection. So it barred both gateways at once.

**Fix.** The guide's table now has `max_fails=0`. The tester ran that setting, and 0 of 401 requests failed. No test holds it, since the product ships no settings for nginx.
