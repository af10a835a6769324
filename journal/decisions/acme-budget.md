# What a front door may make a checker store

## The problem

A checker gave each door a budget of challenges for a period, and stored the whole order again with each result. So the budget was wrong twice. An honest door's
was spent by 34 addresses that ordered 100 names at a time, after which nothing was tried until the next period. And a lying door could store 32 GB, since it paid by
the name and not by the byte. A client could do the like to its own door: a 25 kB order was written 200 times.

## Options

| Option | Judgement |
|---|---|
| Past the budget, try and answer but store nothing; the pass's MAC is enough for a yes | No cliff for honest doors, but a liar then has unlimited checks, and their observations |
| Charge the real bytes of the old layout | 2.5 MB for an order of 100 long names. A few addresses spend any budget that a disk can bear |
| Store a long order in parts, and charge the real bytes | Chosen. The same order, changed 200 times, takes under six times its size |
| Have the door stop at its budget | The cliff moves to the door, and the same few addresses push everyone over it |
| Have the door charge each source more as its budget runs low | Chosen. It needs one number, and an owner who orders little never notices |

The checker's credit is three periods, since an order can be started two periods after it was placed. A test fills it with five shapes of order through the real store,
and finds the files between half and 1.1 times the credit. With the charge for details removed they took 926,898 bytes of a credit of 768,000. In a second test 20 sources,
standing for 2,000 at the default capacity, spend their whole allowances; without the rising price the 290th order is not tried.

## What is left

The price is capped, and a source may always place one order an hour. By calculation some 7,000 addresses with 100 names of the greatest length still use up a door's credit.
