# Evicting by what will be used

**Since 0.13.0** both tiers evict the least recently used prefix again: see [smaller-serving-path.md](smaller-serving-path.md).

## The problem

The cache evicted the least recently used block. Conversations that return in turn, and do not all fit, then each lose their prefix just
before they need it, and prompts that never return push out those that will. The head also spent about 19 ms of Python on each turn of 100,000 tokens.

## Policies

`experiments/eviction_policies.py` plays requests on a cache with no ring behind it. A figure is the rows computed again, as a percentage of
those that no cache could save. Agents ran for 40 minutes, so their contexts had grown well past their first sizes. Chat is at 4,000 tokens/s.
Mooncake's trace is at an eighth of its speed. Azure's trace names no shared blocks, so it cannot tell policies apart.

| Policy | Agents, 2.5M rows | 4M | Chat, 0.8M | 1M | Mooncake, 1.5M | 3M | 6M |
|---|---|---|---|---|---|---|---|
| Least recently used | 3,294 | 993 | 101.4 | 16.5 | 52.6 | 41.2 | 25.2 |
| Most recently used | 4,172 | 2,238 | 106.4 | 93.6 | 54.0 | 53.2 | 51.5 |
| Random | 3,494 | 1,137 | 100.8 | 40.2 | 51.6 | 43.4 | 31.3 |
| Oldest conversation | 3,856 | 1,724 | 101.8 | 63.3 | 52.2 | 45.1 | 35.5 |
| Fewest turns | 3,831 | 1,739 | 103.9 | 92.0 | 46.0 | 40.5 | 33.0 |
| First turns age four times as fast | 3,294 | 993 | 100.8 | 28.7 | 50.7 | 38.6 | 24.6 |
| Turns over age | 3,293 | 991 | 100.7 | 28.0 | 48.4 | 37.2 | 22.7 |
| Cost to compute a row again, over age | 3,301 | 1,000 | 101.4 | 16.7 | 52.7 | 41.5 | 25.6 |
| Learnt by age | 3,296 | 991 | 101.1 | 16.7 | 50.1 | 40.4 | 25.1 |
| Learnt by age and turns | 3,290 | 994 | 100.1 | 17.0 | 44.4 | 35.7 | 23.4 |
| **The same, marked in the middle of what a prompt added** | 3,290 | 992 | 99.5 | 16.9 | 43.8 | 35.2 | 22.7 |
| Learnt by age and turns, times the cost of a row | 3,319 | 990 | 100.5 | 17.2 | 44.6 | 36.7 | 23.0 |
| Learnt by age, turns and the size added | 3,299 | 982 | 99.7 | 16.9 | 44.4 | 34.6 | 22.8 |
| Belady's optimum | 2,796 | 489 | 74.2 | 0 | 20.4 | 5.3 | 0 |

The bold one was built (`head/reuse.py`). Each fixed rule that wins on Mooncake loses on chat, where a later turn is no likelier to be followed.
A learnt one loses almost nothing anywhere. The product's own index, which pins no running request, gave 45.8, 37.5 and 23.5 on Mooncake,
989 for agents at 4M and 19.4 for chat at 1M. With 16 samples in place of 32, that last figure was 22.5.

**The wrong guess** was that agents would gain most. They gain nothing. Whether a pause is a tool's or a person's is drawn afresh each time, and
after 20 s a return is about as likely in any second. Only room helps them. The gain is 2 to 6% of Mooncake's rows, and loops, where the old rule had no hit at all.
The rest of the gap to the optimum needs knowledge of the future. Weighing by attention's cost gained nothing either, so it was left out.

## The head's time

`experiments/long_prompt_at_the_head.py`, for a turn of 100,000 tokens on a full cache, in ms:

| | Open | Start | Each 8,192 rows fetched | Close | Longest outlier |
|---|---|---|---|---|---|
| On the device, before | 10.2 | 6.6 | | 2.1 | |
| On the device, after | 1.3 | 1.0 | | 0.9 | |
| In host memory, before | 5.6 | 8.0 | 0.5 | 2.5 | 45 |
| In host memory, after | 0.9 | 4.9 | 0.5 | 1.0 | 19, once |

Keeping the digests of each 4,096 tokens saved 4.7 ms of opening. The rest came from keeping blocks in arrays and idle ones in runs.
The outliers were not traced. Garbage collections and growing dictionaries are the likely causes.
Sampling 32 rivals for every victim made a long prompt slow if it evicted thousands of one-block prefixes, so a short prefix has fewer rivals.
