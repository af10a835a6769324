# A validator to spare, and an end to every order

## The problem

In a burst of 250,000 requests with one operator slow and another dying five minutes later, 379 good orders were still `processing` after their
second batch. Those looked at had exactly five validators. The front door had learnt that two operators were late, and stopped waiting for both.
A stock client had taken its response down by then, so nothing could be made up. The same run told 720 slow sites that they had timed out, when they had
had two thirds of the time-out. And a busy door gave an order's other names up once one failed, so `certbot --allow-subset-of-names` got 3 names of 19.

## Whom to wait for

| Rule | Judgement |
|---|---|
| All that are up | Every order is as slow as the slowest operator. The simulator's `laggard` plan fails it: an order waits 8.5 s |
| Any six | Two liars and four honest operators are six. The fifth honest one, who lost a packet, is then needed and not waited for |
| Every prompt operator, and late ones until there are six | Chosen |

An operator that is up and never answers would then cost every order the whole deadline, so the door keeps a second average beside lateness: who
misses the deadline. To see that one mend, an inquiry stays until all have answered or the deadline has passed. The simulator's new `spare` plan, with two slow
operators, finds the old rule at seed 4.

The deadline is twice the time-out and a third: lookups and the visit each get a whole one. That is 70 s where it was 30, and a silent site still ends at 30.

The first version did not wait for a sixth that was silent. But a peer is silent the moment its link drops, and with two liars a 43 ms restart then lost 2 orders of 2,400
after their receipts. It now waits until the silence has lasted a time-out.

## What else was wrong in the same way

- A name was failed because the operators that passed it had missed *another* name, even after a third name had ended the order. Once an order is over, each name is now judged alone.
- An operator that failed one name was reported at the next as `unauthorized`, whatever it had seen. A valid name now keeps its noes. The problem's type was that of the
  commonest *detail*, which three different time-outs never share; it is now the commonest problem.
- A door resumed all its challenges at a start, with or without a client, and panicked on one that had been cleared. It now resumes one when its client polls.

## Ending

An order whose entry lacked a signer stayed `processing` for six periods, because `invalid` is final and the signer might return. But its client gives up long before,
with no reason. It now becomes `invalid` 30 s after its second batch, and that is stored, so it does not turn `valid` later. The 30 s are for the sixth signature, which
follows publication by milliseconds as a rule and was once measured 28 s late.

## Pings

The node's heartbeats now say who is up, so nothing is pinged during a challenge. One roll call is left, after a receipt whose holders do not include five passers:
heartbeats can take 2 s to miss an operator, and the case that was seen had its receipt 1.8 s after two died. Operators of the second release ping all the time, and are answered.
