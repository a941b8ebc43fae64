"""The longest waits in a run of drain.sh, and the answers cut. Usage: drain_report.py FOLDER"""

import json
import sys
from collections import Counter
from pathlib import Path

record = [json.loads(line) for line in (Path(sys.argv[1]) / "clients.jsonl").open()]
switch = min(seen["sent"] for seen in record if seen.get("generation") == 2)
print(Counter((seen.get("status"), seen.get("error", {}).get("code")) for seen in record))
served = [seen for seen in record if seen.get("status") == 200]
print(f"slowest first token: {max(seen['first'] - seen['sent'] for seen in served):.1f} s")
print(f"longest silence in a stream: {max(seen['silence'] for seen in served):.1f} s")
old = [seen for seen in record if seen.get("generation") == 1 and seen["end"] > switch]
for name, late in (("begun before the drain", False), ("kept on the draining ring", True)):
    part = [seen for seen in old if (seen["sent"] > switch) == late]
    cut = [seen for seen in part if not seen.get("done")]
    last = max((seen["end"] - switch for seen in part), default=0)
    print(f"{name}: {len(part)}, of which {len(cut)} cut; the last ended at {last:.0f} s")
    for seen in cut[:8]:
        tokens = len(seen["text"]) // 7
        print(
            f"  sent at {seen['sent'] - switch:.1f} s, first token at {seen['first'] - switch:.1f},"
            f" {tokens} of {seen['body']['max_tokens']} tokens,"
            f" {(seen['end'] - seen['first']) / tokens:.2f} s each, {seen.get('error')}"
        )
