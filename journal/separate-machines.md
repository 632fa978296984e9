# Rounds on separate machines

## Questions

On one machine, all servers share the same cores, disk and loopback interface. It therefore cannot show what added servers gain, or
run the reference load over long links. These questions compare 0.5.0 with 0.4.0 (cd14299):

1. On 5 and on 15 servers of 4 cores, does the reference round need 3 and 5 times less CPU? Is its close to download 2.5 times
   faster, and twice as fast on 15 servers as on 5? What does it cost with uploads spread over ten minutes?
2. On 3 servers of 2 cores, is close to download 3 times faster?
3. In three sites 40-80 ms apart, also with 200 Mbit/s links, do five servers stay `healthy` with one coordinator? If the coordinator's
   site is lost at the close, does close to download take at most 40% of the time of 0.4.0?
4. Are the models of [the target load](target-load.md) correct? Its earlier runs were not compared with float64.
