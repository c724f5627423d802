# Conditions: one list of what is wrong

**Summary.** The status said `healthy` with no meta leader or with 1 KiB free, because its headline looked only at chains, and `doctor` had rules of its own.
One function, `Status::conditions`, now lists everything that is wrong, worst first. The headline, JSON, exit status, `doctor`, `top`, page and metrics all show that list.
Any node can add to it with one call, and sends nothing while all is well.

## How a node reports

| Option | Verdict |
|---|---|
| A field in the status for each trouble | Each needs changes to a message, the manager, three displays and an alert, which is why errors were dropped instead. |
| Forward log lines | A line does not say when its trouble has ended. |
| **A named condition, raised and cleared in a list that belongs to the process** | Chosen. The node also exports it as a metric, because some troubles leave no manager to hear of them. |

The function runs in the command, not in the manager, so a new command judges the previous release's manager correctly too. A host's condition is a warning at worst, and limited credentials cannot report.

## The exit status

With 240 servers, some chain is short of a copy on most days, and scripts poll `catena status` while they restart servers. So the command fails only when applications' calls wait or fail.
`--strict` also fails for warnings and missing copies.

## Errors that were dropped

A search for discarded results in the manager, the storage server and the client found two kinds that reached no operator: a drive's failure to save its small records,
and a client's failed background tasks. Each now raises a condition. Most of the others are answers to a caller that has gone, advice to the kernel, or calls that are retried.
