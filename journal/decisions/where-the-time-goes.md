# Where the time goes

## The question for more machines

**With doors that are evenly loaded, at what rate do operators of 16 cores give way, what gives way first, and where does an order's time go until then?**
One machine of 32 cores is full at about 700 a second, so it cannot say. The last run at 3,100 had 44% of the small owners at one door, and too few machines for the owners.

The least that answers it is two machines of eight cores for each operator, since eight is the most to be had, and ten for the owners: six were late at 3,100, and this goes beyond. That is 192 cores, for about 20 minutes.
