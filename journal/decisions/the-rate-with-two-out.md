# The rate with two out

## The questions for more machines

**Why do five operators of 16 cores issue 2,437 a second, when seven issue 3,100? And what does dae14858 issue on the very same machines, kept awake?**
One machine of 32 cores carries only a fraction of that. The least that answers both is two machines of eight cores for each operator, and seven for the owners, in runs of about two minutes.
