# The bugs of `semel recover` have not returned with `backup import`

Status: latest.

Eleven scripts of fixed bugs ran `semel recover`, which is gone. A model played each again on real processes of 2221adad, once, with `backup import`, `restore --take-over` and `release` in its place.

| The old bug | What now happens |
|---|---|
| An open fenced payout was stranded after its receiver had taken a later one | It is paid once. |
| A keyed charge was made again at a changed `url` | It becomes unknown, even after a wrong `--addresses-checked`. |
| An open Java client kept the lost map | It reaches all 60 keys. |
| A fenced destination that was added after the copy raised an alarm | A new payout is made once. |
| A kept log's open payouts took other payouts' outcomes | All 200 are made once, after a second import of the returned folder. |
| A removed node's return stopped the cluster | The cluster serves 200 payouts beside it. |
| With two of three folders moved, `status` gave no advice | It exits with 1 and names the import, which serves every key. |
| A sixth node's newer copy was ignored | Its 49 keys are served. |
| A planned restart undid `repeat` | Each of 20 messages is sent once. |
| Copies did not serve at new addresses | They serve. |
| An interrupted run dropped the newest copy | A killed import that is run again keeps it. |

The old command's failures cannot be shown with the new one, so these runs were not seen to fail.
