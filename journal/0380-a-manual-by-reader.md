# 0380: A manual by reader

## The problem

The manual had 76,000 words in 45 pages in one folder, and the README 2,200 more, half of them a table of open bugs. A trial from the manual alone
found that the steps worked, but that a reader could not tell what mattered. The page that a legal desk would need explained how many files a node syncs at once.
Many terms were the code's own: wire, holder, rest, parking, calendar, realm.

## What was chosen

Five folders, by reader. The four for users came to about 36,000 words (`wc -w`, which counts the tables' bars too), and the README to under 1,000. Pages for later features come on top of that.

| Folder | Words |
|---|---|
| `start/` | 5,500 |
| `operate/` | 13,500, of which the runbook has 3,500 |
| `features/` | 8,700 |
| `reference/` | 8,200 |
| `dev/` | 31,000, from 10,600 |

So about half of the cut is a move. Algorithms, thresholds and the names of tests went to `dev/` nearly word for word, since they are the only description of those mechanisms outside the code.
The other half was repetition, and detail on which no reader could act.

The test for a sentence on a user's page was whether the reader would do anything differently for knowing it. A runbook entry gives what subscribers notice, and then what to do.

Two checks looked for lost facts. Every name in backticks and every number of the old pages was sought in the new ones, and each that was gone was put back or judged to be an example or a repeat.
Every block of the deployment guide is the same, byte for byte.

## Options that lost

| Option | Why not |
|---|---|
| Delete the algorithms | Tests and comments cite their thresholds, and an operator who doubts a verdict on a link has to be able to look it up |
| Rename settings, counters and messages to match | Users have stored the first, and scripts and alerts match the rest. The glossary has both words |
| Use the field's words in `dev/` too | Those pages are read beside the code, whose names they would then no longer match |
| Rename every file | Released programs and the files that `keel init` wrote name pages. Most names were kept, so that only the folder has to be found |
| Generate the settings and metrics from the code | `examples/keel.toml` already is the reference for settings, and tests hold it to the code. The metrics are named in families, which a generated list would make longer |
| Make the guide's first cluster endpoint-independent | The emulated servers type those blocks too, and that takes an hour to run again. The text under the block now recommends it |

## What is left

The figures for sizing the kernel's drivers are still those of 0.1.0, since nothing later has measured them. SECURITY.md has no address for reports, since the project has none.
