# Signing on a slow disk

With 250 ms for each sync, an operator must sign within 3 s of publication. It took up to 2.9 s with little load, and 3.5 s in `slow-disk` at a fifth of its size on three busy cores.

The least is three syncs: two to stage the batch, and one for the decision. But each step of the loop syncs whatever it has written before it does anything else, and under load it always has something.
So the tally, the staging and the finished signature each waited for a sync that they do not rest on. These now go before it, as do parcels, reminders and fetches, which never needed one.
The key is still used only after the decision is synced.

| Ten closes, side by side, at 40 requests a second | Median, s | Worst, s |
|---|---|---|
| Before | 2.4 | 2.9 |
| After | 2.0 | 2.3 |

What is left is mostly the loop's own waits: a task's result is taken only when the sync in progress ends. Syncing beside the loop would remove those, and was not tried.
