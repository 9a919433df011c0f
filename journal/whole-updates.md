# An import's update appears whole

## The problem

A second `import` of a sequencer's folder showed the run's end marker when 2 of its 5,559 files were there. Each batch of 256 files was a transaction of its own, in no order.

## The options

| option | verdict |
|---|---|
| One transaction for the whole update | A kill or one conflict would throw away terabytes, and a transaction has limits |
| Commit in the order of the files' times | It needs all names sorted first, and a copy by `cp -r` has times that say nothing |
| Hold back the newest few files | A guess, which is wrong for a folder of two runs |
| Build a shadow tree beside the destination | Its files would not inherit their own folders' group, copies or coding, and the importer may not be allowed to write there |
| **A private draft inside each folder that changes, and one transaction of renames** | Chosen. It is rsync's `--delay-updates`, with an atomic end |

The drafts are those of a first import, so each run renames them and thereby fences off an earlier one. Without that, one run could publish a folder that another was just taking apart.
A later run compares the bytes of what it finds there, and sends only the rest.

## What it costs

Each folder that changes takes about eight more requests, to make its draft and to remove it. Memory grows with the names that change in existing folders. Old and new files need room at the same time.
Beyond 50,000 names the renames take several transactions. New folders go first and the rest by time, so that a marker still comes last unless its time is wrong.

## Moving the drafts out of the tree

A private draft in each folder failed other users' `find` and `ls -R`. We had rejected a shadow tree because its files would not inherit from their own folders. But a folder passes on
only what it has itself. So each stand-in is made inside its real folder, and moved in the same step to one draft beside the destination. That also takes two requests for a folder, and not eight.
A quota on the destination itself is then met only at the final renames, perhaps after hours. So where there is one, the import first adds up from both listings what it will add. A running total would need no second walk, but would refuse an update in which a later file shrinks.
