# Where the time goes

## Questions

Since the [last runs on separate machines](round-on-separate-machines.md), the uploads are sealed on the roster, and transfers pass windows that follow the link. Both were only measured on one machine, where the simulated meters
take four fifths of the cores and no packet crosses a network. Three servers of 8 cores have to answer:

1. Where does the reference round spend its time, and who is last in each phase?
2. Does it complete when each server has 1,000, 300 or 100 Mbit/s, and do the windows slow an unlimited network?
3. What does each later change gain there, against 39375743 on the same machines?

The simulated meters need about 600 s of processor time. Twelve load machines would take 6 s of a round that should last 10, so there are 24.
