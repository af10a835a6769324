# Overload on separate machines

## The question for more machines

**With two operators out, do doors keep their best rate at three and ten times that rate, recover within a minute, spare small accounts a providers' rush, and take 24,000 stock clients in ten seconds?**
On one machine the lab ran out of sockets at ten times, and took its CPU from the operators. The least that answers the first three is operators of one core, each on a machine of two with its sites, and machines of eight cores for the owners.
The burst needs two machines of eight cores for each of the five operators, for a few minutes.
