# Absent owners held up new orders

One run of `ci/lost-disks` lost 126 of 900 good requests. All timed out at `newOrder`, at operator 4, which made no order for over a minute after the faults had ended. It acknowledged native requests and checked sites meanwhile.

The run kept no logs, so the cause is from its record and from reading. During an outage native owners take places in a door's line, and then go to other doors. A place is kept for a minute. `Line.Expect` counted those places as ahead of a newcomer,
and divided by the line's pace, which was zero since nobody was calling. The ACME server holds a new order while the expected wait is over a third of the period, or 200 s. So no order joined the line, and it never had a pace again.

The expected wait is now at most twice the time since a turn last found nobody calling. `TestOwnersWhoHaveLeftAreNoWaitForANewcomer` failed before that.
Counting only the owners who are calling was rejected: under a real overload most are away, and do come back in time for their turns.
