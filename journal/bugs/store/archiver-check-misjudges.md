# The check for an archiver missed one, and refused a safe quorum

An independent tester, a model, found both in the fix of `bugs/store/archiver-confirms-for-the-replica.md` (`rollouts`:
`archiver-unnoticed-by-a-plain-role.py`, `safe-quorum-is-refused.py`). With the guide's plain role, a promoted replica lacked a
confirmed load and key. With `ANY 2` of a replica and an archiver, no load or key was confirmed.

A plain role cannot see who is synchronous, and the loader took a listed replica for the one. It also never read the count.
Now commits are unsafe if the archivers alone reach the count. Where it cannot see, it counts each that the setting names.

`test_commits_are_unsafe_if_archivers_alone_may_confirm_them` shows it. The cost: a plain role with `'*'` and any archiver
is refused until the replica is named, or the role may see. A base backup beside a connected replica is not counted,
since every backup would stop keyed requests.
