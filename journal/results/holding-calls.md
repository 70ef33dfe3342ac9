# Raw lines for holding calls back

See [the journal](../holding-calls.md). Each is `RelayBenchmark 400 RUNS`, with the runs that its lines name, and these flags unless its group says otherwise:
`-Dfacts=8000000000 -Dmodes=true -Dwrites=1000 -DatMaker=true -Dprobes=false -Dcertifiers=false -Dtwins=true -Dlarge=20 -Ddeadline=30 -Dframe=41 -Dpacket=42 -Dwake=165 -Dread=5 -Dspread=0.3`.

A heading has the group, the seed and the build. [The model](holding-calls-model.txt) is the last form of the one that gave the journal's other tables. Its lines were not saved.

| group | flags |
|---|---|
| base, ends, plain | none |
| deep | `-Dlevels=3` |
| small0, small3 | `-Dfacts=20000000 -Dprobes=true -Dwrites=1`, and 0 or 3 levels |
| rep | `-Dwrites=1` |
| onlykept, onlycert, keptcert | `-Dfacts=20000000 -Dwrites=250`, with kept tables, certifiers or both |

| build | has |
|---|---|
| base | 72ca03ff |
| ends | no late ends |
| p2 | and one slack for each origin |
| hold | the ends, and slack by lead at a risk of 1%, for three rounds |
| h7 | and heights, for four rounds |
| g8, h9, h13 | heights for eight rounds. h13 has the later changes of kept tables and certifiers |
| off | h13, with nothing held |
| vB, vC | h9, with slack from unknown calls alone, or waiting for all stragglers |
| h14, vX | h13, with a certifier's rounds in heights, or with nothing held after an ask |

## base-7001

```
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 2944, 62, 939, 1846]
100,40,0,0,200,1000,71: mean 1062, p50 350, p90 2574, p99 3212, most 3423 ms, 40.5% over 1 s; 1137 frames an audit {EndedQueries=51, Finish=1, LeaseDue=1, Mapping=250, PingOrPong=0, Visit=417, VisitReply=417}, in 1135 packets and 330 kB, 22.3% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36630, 808, 11, 624, 2138]
200,40,4,0,200,1000,71: mean 379, p50 349, p90 535, p99 858, most 1113 ms, 0.3% over 1 s; 784 frames an audit {EndedQueries=52, Finish=0, Mapping=0, PingOrPong=0, Visit=366, VisitReply=366}, in 781 packets and 248 kB, 0.0% for learning
```

## ends-7001

```
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 2944, 62, 939, 1846]
100,40,0,0,200,1000,71: mean 1062, p50 350, p90 2574, p99 3212, most 3423 ms, 40.5% over 1 s; 1084 frames an audit {EndedQueries=0, Finish=0, Mapping=250, PingOrPong=0, Visit=417, VisitReply=417}, in 1083 packets and 328 kB, 23.4% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36630, 809, 11, 617, 2138]
200,40,4,0,200,1000,71: mean 379, p50 347, p90 540, p99 860, most 1031 ms, 0.2% over 1 s; 732 frames an audit {EndedQueries=0, Finish=0, Mapping=0, PingOrPong=0, Visit=366, VisitReply=366}, in 730 packets and 246 kB, 0.0% for learning
```

## deep-7001-h9

```
0 wrong; 57 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41575, 2885, 60, 945, 1919]
100,40,0,0,200,1000,71: mean 1083, p50 380, p90 2598, p99 3383, most 3770 ms, 40.5% over 1 s; 1079 frames an audit {EndedQueries=0, Finish=0, Mapping=249, PingOrPong=1, Visit=415, VisitReply=415}, with heights {known=91, taught=197, unknown or own=5609}, in 1077 packets and 381 kB, 23.4% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 57 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41576, 859, 12, 641, 2143]
200,40,4,0,200,1000,71: mean 431, p50 387, p90 655, p99 1098, most 1352 ms, 1.5% over 1 s; 663 frames an audit {Finish=0, Mapping=0, PingOrPong=2, Visit=332, VisitReply=332}, with heights {known=551, taught=920, unknown or own=5080}, in 661 packets and 297 kB, 0.0% for learning
```

## deep-7001-hold

```
0 wrong; 57 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41575, 2883, 60, 943, 1868]
100,40,0,0,200,1000,71: mean 1079, p50 372, p90 2593, p99 3384, most 3643 ms, 40.5% over 1 s; 1091 frames an audit {EndedQueries=0, Finish=0, Mapping=251, PingOrPong=1, Visit=420, VisitReply=420}, in 1089 packets and 375 kB, 23.4% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 57 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41576, 840, 11, 640, 2088]
200,40,4,0,200,1000,71: mean 409, p50 366, p90 603, p99 1080, most 1371 ms, 1.4% over 1 s; 721 frames an audit {EndedQueries=0, Finish=0, Mapping=0, PingOrPong=1, Visit=361, VisitReply=361}, in 718 packets and 292 kB, 0.0% for learning
```

## deep-7001-p2

```
0 wrong; 57 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41575, 2890, 60, 944, 1866]
100,40,0,0,200,1000,71: mean 1080, p50 367, p90 2598, p99 3420, most 3864 ms, 40.6% over 1 s; 1091 frames an audit {EndedQueries=0, Finish=0, Mapping=251, PingOrPong=1, Visit=420, VisitReply=420}, in 1089 packets and 375 kB, 23.4% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 57 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41576, 850, 12, 649, 2092]
200,40,4,0,200,1000,71: mean 412, p50 368, p90 624, p99 1057, most 1313 ms, 1.5% over 1 s; 740 frames an audit {EndedQueries=0, Finish=0, PingOrPong=1, Visit=370, VisitReply=370}, in 737 packets and 293 kB, 0.0% for learning
```

## keptcert-8104-h13

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3121, 66, 963, 3313]
200,40,0,0,200,300: mean 1282, p50 574, p90 2643, p99 3188, most 3455 ms, 48.0% over 1 s; 1076 frames an audit {EndedQueries=2, Finish=0, Mapping=126, PingOrPong=0, Visit=474, VisitReply=474}, with heights {known=102, taught=51, unknown or own=3875}, in 1073 packets and 326 kB, 12.2% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24900, 905, 12, 675, 1743]
200,40,4,0,200,300: mean 549, p50 421, p90 743, p99 2778, most 2885 ms, 7.0% over 1 s; 690 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=0, Visit=338, VisitReply=338}, with heights {known=370, taught=118, unknown or own=1727}, in 688 packets and 217 kB, 2.2% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46500, 2495, 50, 731, 3337]
200,40,4,0,200,400: mean 564, p50 439, p90 753, p99 2539, most 3265 ms, 6.8% over 1 s; 717 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=0, Visit=351, VisitReply=351}, with heights {known=725, taught=235, unknown or own=1979}, in 715 packets and 259 kB, 2.1% for learning
```

## keptcert-8104-off

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3123, 65, 966, 3254]
200,40,0,0,200,300: mean 1275, p50 574, p90 2651, p99 3254, most 3412 ms, 48.0% over 1 s; 1082 frames an audit {EndedQueries=2, Finish=0, Mapping=129, PingOrPong=0, Visit=475, VisitReply=475}, with heights {}, in 1079 packets and 320 kB, 12.4% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24900, 850, 12, 665, 1725]
200,40,4,0,200,300: mean 518, p50 390, p90 652, p99 2779, most 2873 ms, 6.7% over 1 s; 714 frames an audit {EndedQueries=0, Mapping=14, PingOrPong=0, Visit=350, VisitReply=350}, with heights {}, in 711 packets and 215 kB, 2.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46499, 2494, 50, 740, 3287]
200,40,4,0,200,400: mean 517, p50 386, p90 654, p99 2577, most 3278 ms, 6.8% over 1 s; 761 frames an audit {EndedQueries=0, Mapping=14, PingOrPong=0, Visit=373, VisitReply=373}, with heights {}, in 759 packets and 258 kB, 1.9% for learning
```

## onlycert-8104-h13

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3123, 66, 972, 3315]
200,40,0,0,200,300: mean 1326, p50 575, p90 2676, p99 3209, most 3468 ms, 48.0% over 1 s; 1098 frames an audit {EndedQueries=2, Finish=0, Mapping=131, PingOrPong=0, Visit=483, VisitReply=483}, with heights {known=134, taught=63, unknown or own=4191}, in 1096 packets and 335 kB, 12.4% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24902, 903, 12, 669, 1832]
200,40,4,0,200,300: mean 601, p50 475, p90 762, p99 2760, most 2921 ms, 8.0% over 1 s; 681 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=0, Visit=333, VisitReply=333}, with heights {known=674, taught=212, unknown or own=2183}, in 679 packets and 233 kB, 2.2% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46499, 2514, 50, 718, 3343]
200,40,4,0,200,400: mean 639, p50 518, p90 852, p99 2606, most 3301 ms, 7.5% over 1 s; 668 frames an audit {EndedQueries=0, Mapping=14, PingOrPong=0, Visit=327, VisitReply=327}, with heights {known=1178, taught=271, unknown or own=2424}, in 667 packets and 275 kB, 2.2% for learning
```

## onlycert-8104-h14

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3142, 66, 970, 3315]
200,40,0,0,200,300: mean 1330, p50 596, p90 2673, p99 3218, most 3420 ms, 48.0% over 1 s; 1097 frames an audit {EndedQueries=2, Finish=0, Mapping=131, PingOrPong=0, Visit=482, VisitReply=482}, with heights {known=133, taught=60, unknown or own=4192}, in 1095 packets and 335 kB, 12.4% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24900, 967, 13, 662, 1833]
200,40,4,0,200,300: mean 622, p50 510, p90 799, p99 2763, most 2906 ms, 7.3% over 1 s; 678 frames an audit {EndedQueries=0, Finish=0, Mapping=15, PingOrPong=0, Visit=332, VisitReply=332}, with heights {known=684, taught=202, unknown or own=2173}, in 677 packets and 233 kB, 2.2% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46498, 2490, 50, 719, 3345]
200,40,4,0,200,400: mean 660, p50 553, p90 813, p99 2625, most 3256 ms, 6.8% over 1 s; 669 frames an audit {EndedQueries=0, Finish=0, Mapping=15, PingOrPong=0, Visit=327, VisitReply=327}, with heights {known=1182, taught=279, unknown or own=2418}, in 668 packets and 275 kB, 2.3% for learning
```

## onlycert-8104-off

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3124, 65, 970, 3246]
200,40,0,0,200,300: mean 1322, p50 582, p90 2669, p99 3213, most 3405 ms, 48.0% over 1 s; 1110 frames an audit {EndedQueries=2, Finish=0, Mapping=130, PingOrPong=0, Visit=489, VisitReply=489}, with heights {}, in 1107 packets and 330 kB, 12.2% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24902, 829, 12, 611, 1802]
200,40,4,0,200,300: mean 542, p50 417, p90 721, p99 2753, most 2814 ms, 6.3% over 1 s; 758 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=0, Visit=372, VisitReply=372}, with heights {}, in 755 packets and 235 kB, 2.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46499, 2495, 50, 742, 3300]
200,40,4,0,200,400: mean 550, p50 424, p90 681, p99 2579, most 3263 ms, 6.8% over 1 s; 792 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=0, Visit=389, VisitReply=389}, with heights {}, in 790 packets and 278 kB, 1.9% for learning
```

## onlycert-8104-vX

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3116, 66, 974, 3248]
200,40,0,0,200,300: mean 1320, p50 582, p90 2665, p99 3211, most 3437 ms, 48.0% over 1 s; 1111 frames an audit {EndedQueries=2, Finish=0, Mapping=131, PingOrPong=0, Visit=489, VisitReply=489}, with heights {taught=0, unknown or own=512}, in 1108 packets and 331 kB, 12.2% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24902, 820, 12, 605, 1805]
200,40,4,0,200,300: mean 541, p50 413, p90 709, p99 2782, most 2885 ms, 6.3% over 1 s; 758 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=0, Visit=372, VisitReply=372}, with heights {taught=0, unknown or own=441}, in 755 packets and 235 kB, 2.0% for learning
```

## onlykept-8104-h13

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3078, 65, 878, 2616]
200,40,0,0,200,300: mean 1212, p50 488, p90 2612, p99 3195, most 3424 ms, 47.7% over 1 s; 975 frames an audit {EndedQueries=2, Finish=0, Mapping=128, PingOrPong=1, Visit=422, VisitReply=422}, with heights {known=154, taught=50, unknown or own=3782}, in 972 packets and 263 kB, 13.6% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24900, 742, 10, 608, 1381]
200,40,4,0,200,300: mean 400, p50 283, p90 580, p99 2755, most 2872 ms, 6.3% over 1 s; 581 frames an audit {EndedQueries=0, Mapping=15, PingOrPong=1, Visit=283, VisitReply=283}, with heights {known=333, taught=115, unknown or own=1701}, in 580 packets and 162 kB, 2.6% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46499, 2449, 49, 681, 2667]
200,40,4,0,200,400: mean 413, p50 313, p90 546, p99 2575, most 3159 ms, 6.8% over 1 s; 592 frames an audit {Mapping=14, PingOrPong=1, Visit=289, VisitReply=289}, with heights {known=660, taught=188, unknown or own=1944}, in 591 packets and 190 kB, 2.5% for learning
```

## onlykept-8104-off

```
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [51289, 3084, 65, 876, 2552]
200,40,0,0,200,300: mean 1214, p50 491, p90 2622, p99 3199, most 3451 ms, 47.7% over 1 s; 987 frames an audit {EndedQueries=2, Finish=0, Mapping=129, PingOrPong=1, Visit=428, VisitReply=428}, with heights {}, in 985 packets and 260 kB, 13.5% for learning
wait,10: KnownLoops[known=139, all=236]; 0 frames, 0 KB; the busiest node worked 0 ms; now 73 s
0 wrong; 4 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [24901, 720, 10, 578, 1360]
200,40,4,0,200,300: mean 400, p50 285, p90 598, p99 2736, most 2804 ms, 6.3% over 1 s; 601 frames an audit {Mapping=15, PingOrPong=0, Visit=293, VisitReply=293}, with heights {}, in 600 packets and 160 kB, 2.5% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [46499, 2437, 49, 681, 2616]
200,40,4,0,200,400: mean 405, p50 294, p90 529, p99 2591, most 3170 ms, 6.8% over 1 s; 637 frames an audit {Mapping=14, PingOrPong=0, Visit=311, VisitReply=311}, with heights {}, in 636 packets and 189 kB, 2.3% for learning
```

## plain-7001-h9

```
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 2932, 62, 929, 1891]
100,40,0,0,200,1000,71: mean 1068, p50 365, p90 2580, p99 3197, most 3379 ms, 40.5% over 1 s; 1051 frames an audit {EndedQueries=0, Finish=0, Mapping=250, PingOrPong=0, Visit=401, VisitReply=401}, with heights {known=92, taught=197, unknown or own=4081}, in 1049 packets and 331 kB, 24.2% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 814, 11, 598, 2182]
200,40,4,0,200,1000,71: mean 396, p50 366, p90 548, p99 874, most 1126 ms, 0.3% over 1 s; 616 frames an audit {EndedQueries=0, Finish=0, Mapping=0, PingOrPong=0, Visit=308, VisitReply=308}, with heights {known=563, taught=944, unknown or own=3541}, in 615 packets and 245 kB, 0.0% for learning
```

## plain-7001-hold

```
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 2942, 62, 924, 1840]
100,40,0,0,200,1000,71: mean 1067, p50 358, p90 2587, p99 3196, most 3474 ms, 40.6% over 1 s; 1048 frames an audit {EndedQueries=0, Finish=0, Mapping=251, PingOrPong=0, Visit=398, VisitReply=398}, in 1046 packets and 325 kB, 24.3% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36630, 799, 11, 595, 2120]
200,40,4,0,200,1000,71: mean 384, p50 359, p90 530, p99 850, most 1114 ms, 0.1% over 1 s; 644 frames an audit {EndedQueries=0, Finish=0, Mapping=0, PingOrPong=0, Visit=322, VisitReply=322}, in 642 packets and 239 kB, 0.0% for learning
```

## plain-7001-p2

```
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 2955, 62, 912, 1832]
100,40,0,0,200,1000,71: mean 1068, p50 354, p90 2583, p99 3194, most 3429 ms, 40.6% over 1 s; 1026 frames an audit {EndedQueries=0, Finish=0, Mapping=251, PingOrPong=0, Visit=388, VisitReply=388}, in 1025 packets and 323 kB, 24.9% for learning
wait,10: KnownLoops[known=1484, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 82 s
0 wrong; 35 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36631, 800, 11, 588, 2110]
200,40,4,0,200,1000,71: mean 379, p50 349, p90 525, p99 851, most 1072 ms, 0.5% over 1 s; 625 frames an audit {EndedQueries=0, Finish=0, Mapping=0, PingOrPong=1, Visit=313, VisitReply=313}, in 623 packets and 238 kB, 0.0% for learning
```

## rep-46229-ends

```
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 3121, 64, 1075, 2466]
200,40,0,0,200,250,71: mean 1325, p50 1443, p90 2615, p99 3194, most 3234 ms, 51.6% over 1 s; 1259 frames an audit {EndedQueries=0, Mapping=342, PingOrPong=0, Visit=458, VisitReply=458}, in 1256 packets and 364 kB, 27.6% for learning
wait,10: KnownLoops[known=481, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 74 s
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 886, 11, 753, 2924]
200,40,4,0,200,250,71: mean 399, p50 353, p90 593, p99 936, most 951 ms, 0.0% over 1 s; 789 frames an audit {PingOrPong=0, Visit=395, VisitReply=395}, in 787 packets and 264 kB, 0.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 886, 11, 764, 2920]
200,40,4,0,200,250,71: mean 393, p50 354, p90 570, p99 929, most 994 ms, 0.0% over 1 s; 789 frames an audit {PingOrPong=0, Visit=395, VisitReply=395}, in 786 packets and 264 kB, 0.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 861, 11, 742, 2920]
200,40,0,0,200,250,71: mean 369, p50 334, p90 533, p99 902, most 962 ms, 0.0% over 1 s; 786 frames an audit {Finish=0, Mapping=1, PingOrPong=0, Visit=393, VisitReply=393}, in 783 packets and 264 kB, 0.1% for learning
```

## rep-46229-g8

```
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 3124, 64, 1080, 2532]
200,40,0,0,200,250,71: mean 1327, p50 1442, p90 2611, p99 3188, most 3259 ms, 51.6% over 1 s; 1255 frames an audit {EndedQueries=0, Mapping=343, PingOrPong=0, Visit=456, VisitReply=456}, with heights {known=11, taught=68, unknown or own=4354}, in 1253 packets and 369 kB, 27.7% for learning
wait,10: KnownLoops[known=481, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 74 s
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 915, 12, 754, 2991]
200,40,4,0,200,250,71: mean 402, p50 366, p90 551, p99 972, most 988 ms, 0.0% over 1 s; 718 frames an audit {PingOrPong=0, Visit=359, VisitReply=359}, with heights {known=273, taught=609, unknown or own=4004}, in 716 packets and 266 kB, 0.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 833, 12, 603, 3021]
200,40,4,0,200,250,71: mean 394, p50 358, p90 553, p99 908, most 975 ms, 0.0% over 1 s; 542 frames an audit {PingOrPong=1, Visit=271, VisitReply=271}, with heights {known=2181, taught=1532, unknown or own=2097}, in 541 packets and 256 kB, 0.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 813, 12, 588, 2932]
200,40,0,0,200,250,71: mean 368, p50 333, p90 496, p99 884, most 947 ms, 0.0% over 1 s; 542 frames an audit {Mapping=1, PingOrPong=0, Visit=271, VisitReply=271}, with heights {known=2181, taught=60, unknown or own=2097}, in 541 packets and 251 kB, 0.2% for learning
```

## rep-46229-h7

```
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 3121, 64, 1079, 2532]
200,40,0,0,200,250,71: mean 1328, p50 1442, p90 2615, p99 3178, most 3246 ms, 51.6% over 1 s; 1250 frames an audit {EndedQueries=0, Mapping=338, PingOrPong=0, Visit=456, VisitReply=456}, with heights {known=11, taught=68, unknown or own=4354}, in 1248 packets and 369 kB, 27.4% for learning
wait,10: KnownLoops[known=481, all=94400]; 0 frames, 0 KB; the busiest node worked 0 ms; now 74 s
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 892, 11, 750, 2989]
200,40,4,0,200,250,71: mean 408, p50 379, p90 557, p99 912, most 977 ms, 0.0% over 1 s; 722 frames an audit {Mapping=0, PingOrPong=0, Visit=361, VisitReply=361}, with heights {known=273, taught=589, unknown or own=4004}, in 719 packets and 266 kB, 0.1% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 874, 12, 636, 3039]
200,40,4,0,200,250,71: mean 396, p50 370, p90 550, p99 952, most 1022 ms, 0.4% over 1 s; 581 frames an audit {PingOrPong=1, Visit=291, VisitReply=291}, with heights {known=2183, taught=1551, unknown or own=2094}, in 580 packets and 259 kB, 0.0% for learning
0 wrong; 7 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [50527, 870, 12, 631, 2947]
200,40,0,0,200,250,71: mean 374, p50 335, p90 521, p99 933, most 1032 ms, 0.4% over 1 s; 575 frames an audit {PingOrPong=0, Visit=288, VisitReply=288}, with heights {known=2180, taught=60, unknown or own=2098}, in 574 packets and 253 kB, 0.0% for learning
```

## small0-8101-base

```
wait,400: KnownLoops[known=236, all=236]; 237535 frames, 238049 KB; the busiest node worked 7309 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 30 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41497, 899, 11, 689, 2413]
200,40,4,0,200,1000: mean 448, p50 382, p90 717, p99 1033, most 2031 ms, 1.3% over 1 s; 828 frames an audit {EndedQueries=49, Finish=0, Mapping=2, PingOrPong=1, Visit=389, VisitReply=389}, in 825 packets and 287 kB, 0.2% for learning
subjects,FRESH: done
0 wrong; 26 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [37542, 752, 11, 512, 2193]
200,40,4,0,200,1000: mean 397, p50 351, p90 582, p99 953, most 1986 ms, 0.5% over 1 s; 849 frames an audit {EndedQueries=58, Finish=0, Mapping=36, PingOrPong=1, Visit=378, VisitReply=378}, in 847 packets and 260 kB, 4.3% for learning
```

## small0-8101-h9

```
wait,400: KnownLoops[known=236, all=236]; 237535 frames, 238049 KB; the busiest node worked 7309 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 30 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41497, 884, 12, 645, 2452]
200,40,4,0,200,1000: mean 449, p50 390, p90 697, p99 1055, most 2026 ms, 1.8% over 1 s; 639 frames an audit {EndedQueries=0, Finish=0, Mapping=2, PingOrPong=1, Visit=319, VisitReply=319}, with heights {known=1393, taught=541, unknown or own=3105}, in 637 packets and 282 kB, 0.3% for learning
subjects,FRESH: done
0 wrong; 26 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [37542, 722, 11, 458, 2209]
200,40,4,0,200,1000: mean 398, p50 373, p90 550, p99 840, most 1908 ms, 0.1% over 1 s; 605 frames an audit {Finish=0, Mapping=35, PingOrPong=0, Visit=285, VisitReply=285}, with heights {known=1727, taught=388, unknown or own=2183}, in 604 packets and 250 kB, 5.9% for learning
```

## small0-8102-base

```
wait,400: KnownLoops[known=236, all=236]; 235066 frames, 238994 KB; the busiest node worked 9887 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 39 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36404, 996, 11, 743, 2133]
200,40,4,0,200,1000: mean 470, p50 372, p90 888, p99 1344, most 2725 ms, 7.3% over 1 s; 784 frames an audit {EndedQueries=45, Finish=0, Mapping=3, PingOrPong=6, Visit=368, VisitReply=368}, in 780 packets and 287 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 25 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [33856, 715, 11, 464, 2023]
200,40,4,0,200,1000: mean 373, p50 341, p90 538, p99 828, most 2007 ms, 0.5% over 1 s; 816 frames an audit {EndedQueries=60, Mapping=36, PingOrPong=0, Visit=360, VisitReply=360}, in 814 packets and 269 kB, 4.4% for learning
```

## small0-8102-h9

```
wait,400: KnownLoops[known=236, all=236]; 235066 frames, 238994 KB; the busiest node worked 9887 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 39 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36404, 954, 12, 669, 2170]
200,40,4,0,200,1000: mean 472, p50 381, p90 836, p99 1437, most 2704 ms, 6.3% over 1 s; 608 frames an audit {EndedQueries=0, Finish=0, Mapping=2, PingOrPong=6, Visit=303, VisitReply=303}, with heights {known=1383, taught=640, unknown or own=3186}, in 604 packets and 283 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 25 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [33856, 720, 11, 427, 2040]
200,40,4,0,200,1000: mean 388, p50 353, p90 552, p99 884, most 2023 ms, 0.5% over 1 s; 584 frames an audit {Mapping=34, PingOrPong=1, Visit=275, VisitReply=275}, with heights {known=1720, taught=351, unknown or own=2245}, in 583 packets and 260 kB, 5.9% for learning
```

## small0-8103-base

```
wait,400: KnownLoops[known=236, all=236]; 239663 frames, 235942 KB; the busiest node worked 8041 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 29 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [47784, 873, 11, 655, 2768]
200,40,4,0,200,1000: mean 427, p50 377, p90 660, p99 1036, most 2170 ms, 1.3% over 1 s; 800 frames an audit {EndedQueries=47, Finish=0, Mapping=2, PingOrPong=0, Visit=376, VisitReply=376}, in 797 packets and 287 kB, 0.3% for learning
subjects,FRESH: done
0 wrong; 36 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [39639, 817, 11, 547, 2292]
200,40,4,0,200,1000: mean 403, p50 349, p90 610, p99 1070, most 2485 ms, 1.6% over 1 s; 873 frames an audit {EndedQueries=62, Finish=0, Mapping=37, PingOrPong=3, Visit=387, VisitReply=387}, in 871 packets and 290 kB, 4.2% for learning
```

## small0-8103-h9

```
wait,400: KnownLoops[known=236, all=236]; 239665 frames, 235942 KB; the busiest node worked 8042 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 29 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [47784, 869, 11, 620, 2818]
200,40,4,0,200,1000: mean 431, p50 382, p90 629, p99 1247, most 2289 ms, 2.1% over 1 s; 622 frames an audit {EndedQueries=0, Finish=0, Mapping=3, PingOrPong=1, Visit=310, VisitReply=310}, with heights {known=1390, taught=442, unknown or own=3266}, in 619 packets and 283 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 36 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [39639, 814, 11, 503, 2321]
200,40,4,0,200,1000: mean 418, p50 374, p90 620, p99 1013, most 2351 ms, 1.1% over 1 s; 626 frames an audit {Finish=0, Mapping=35, PingOrPong=2, Visit=296, VisitReply=296}, with heights {known=2005, taught=568, unknown or own=2609}, in 625 packets and 281 kB, 5.6% for learning
```

## small3-8101-base

```
wait,400: KnownLoops[known=236, all=236]; 216991 frames, 216490 KB; the busiest node worked 5356 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 49 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41280, 948, 12, 637, 2093]
200,40,4,0,200,1000: mean 501, p50 424, p90 850, p99 1392, most 2908 ms, 5.2% over 1 s; 839 frames an audit {EndedQueries=49, Finish=0, Mapping=3, PingOrPong=5, Visit=394, VisitReply=394}, in 835 packets and 345 kB, 0.3% for learning
subjects,FRESH: done
0 wrong; 51 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [37895, 775, 11, 532, 1913]
200,40,4,0,200,1000: mean 409, p50 364, p90 601, p99 930, most 2645 ms, 0.6% over 1 s; 856 frames an audit {EndedQueries=58, Finish=0, Mapping=32, PingOrPong=1, Visit=384, VisitReply=384}, in 853 packets and 306 kB, 3.7% for learning
```

## small3-8101-h9

```
wait,400: KnownLoops[known=236, all=236]; 216991 frames, 216490 KB; the busiest node worked 5356 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 49 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41280, 939, 12, 608, 2129]
200,40,4,0,200,1000: mean 494, p50 426, p90 788, p99 1308, most 2940 ms, 4.8% over 1 s; 658 frames an audit {EndedQueries=0, Finish=0, Mapping=3, PingOrPong=6, Visit=328, VisitReply=328}, with heights {known=1355, taught=556, unknown or own=4645}, in 655 packets and 342 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 51 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [37895, 755, 11, 477, 1929]
200,40,4,0,200,1000: mean 413, p50 377, p90 594, p99 959, most 2778 ms, 0.7% over 1 s; 623 frames an audit {Finish=0, Mapping=31, PingOrPong=3, Visit=296, VisitReply=296}, with heights {known=1726, taught=372, unknown or own=3667}, in 621 packets and 298 kB, 5.0% for learning
```

## small3-8102-base

```
wait,400: KnownLoops[known=236, all=236]; 215122 frames, 223398 KB; the busiest node worked 6834 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 59 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [40144, 990, 11, 800, 2031]
200,40,4,0,200,1000: mean 474, p50 389, p90 804, p99 1518, most 3594 ms, 4.5% over 1 s; 792 frames an audit {EndedQueries=45, Finish=0, Mapping=2, PingOrPong=4, Visit=372, VisitReply=372}, in 787 packets and 347 kB, 0.3% for learning
subjects,FRESH: done
0 wrong; 46 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [34030, 728, 11, 457, 1758]
200,40,4,0,200,1000: mean 391, p50 349, p90 572, p99 980, most 2837 ms, 0.8% over 1 s; 820 frames an audit {EndedQueries=61, Mapping=31, PingOrPong=3, Visit=364, VisitReply=364}, in 818 packets and 319 kB, 3.8% for learning
```

## small3-8102-h9

```
wait,400: KnownLoops[known=236, all=236]; 215122 frames, 223398 KB; the busiest node worked 6834 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 59 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [40144, 1002, 12, 718, 2069]
200,40,4,0,200,1000: mean 477, p50 396, p90 814, p99 1528, most 3380 ms, 4.9% over 1 s; 620 frames an audit {EndedQueries=0, Finish=0, Mapping=2, PingOrPong=2, Visit=309, VisitReply=309}, with heights {known=1369, taught=638, unknown or own=4869}, in 616 packets and 345 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 46 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [34030, 739, 12, 418, 1771]
200,40,4,0,200,1000: mean 407, p50 360, p90 607, p99 1026, most 2741 ms, 1.2% over 1 s; 598 frames an audit {Mapping=30, PingOrPong=2, Visit=284, VisitReply=284}, with heights {known=1699, taught=340, unknown or own=3736}, in 597 packets and 312 kB, 5.0% for learning
```

## small3-8102-vB

```
wait,400: KnownLoops[known=236, all=236]; 215122 frames, 223398 KB; the busiest node worked 6834 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 59 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [40144, 989, 12, 730, 2068]
200,40,4,0,200,1000: mean 478, p50 395, p90 820, p99 1456, most 3389 ms, 4.9% over 1 s; 619 frames an audit {EndedQueries=0, Finish=0, Mapping=2, PingOrPong=3, Visit=308, VisitReply=308}, with heights {known=1367, taught=634, unknown or own=4859}, in 615 packets and 345 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 46 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [34030, 732, 12, 417, 1773]
200,40,4,0,200,1000: mean 407, p50 361, p90 615, p99 1069, most 2835 ms, 1.6% over 1 s; 600 frames an audit {Mapping=31, PingOrPong=3, Visit=285, VisitReply=285}, with heights {known=1688, taught=342, unknown or own=3713}, in 599 packets and 312 kB, 5.1% for learning
```

## small3-8102-vC

```
wait,400: KnownLoops[known=236, all=236]; 215122 frames, 223398 KB; the busiest node worked 6834 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 59 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [40144, 988, 12, 727, 2069]
200,40,4,0,200,1000: mean 464, p50 390, p90 761, p99 1561, most 3377 ms, 3.5% over 1 s; 618 frames an audit {EndedQueries=0, Finish=0, Mapping=2, PingOrPong=3, Visit=308, VisitReply=308}, with heights {known=1374, taught=633, unknown or own=4871}, in 615 packets and 345 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 46 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [34030, 725, 12, 417, 1772]
200,40,4,0,200,1000: mean 407, p50 350, p90 641, p99 988, most 2768 ms, 0.9% over 1 s; 598 frames an audit {Finish=0, Mapping=31, PingOrPong=3, Visit=284, VisitReply=284}, with heights {known=1690, taught=341, unknown or own=3717}, in 597 packets and 312 kB, 5.1% for learning
```

## small3-8103-base

```
wait,400: KnownLoops[known=236, all=236]; 220767 frames, 218465 KB; the busiest node worked 5808 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 58 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [44296, 872, 11, 635, 2207]
200,40,4,0,200,1000: mean 453, p50 391, p90 714, p99 1371, most 3103 ms, 1.9% over 1 s; 806 frames an audit {EndedQueries=47, Finish=0, Mapping=3, PingOrPong=3, Visit=378, VisitReply=378}, in 802 packets and 347 kB, 0.3% for learning
subjects,FRESH: done
0 wrong; 65 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41645, 845, 11, 548, 2076]
200,40,4,0,200,1000: mean 438, p50 368, p90 704, p99 1283, most 3343 ms, 3.5% over 1 s; 877 frames an audit {EndedQueries=62, Finish=0, Mapping=32, PingOrPong=4, Visit=392, VisitReply=392}, in 875 packets and 343 kB, 3.6% for learning
```

## small3-8103-h9

```
wait,400: KnownLoops[known=236, all=236]; 220740 frames, 218464 KB; the busiest node worked 5808 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 58 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [44296, 889, 12, 609, 2247]
200,40,4,0,200,1000: mean 458, p50 400, p90 674, p99 1321, most 2970 ms, 2.7% over 1 s; 638 frames an audit {EndedQueries=0, Finish=0, Mapping=3, PingOrPong=3, Visit=318, VisitReply=318}, with heights {known=1369, taught=457, unknown or own=4941}, in 635 packets and 345 kB, 0.4% for learning
subjects,FRESH: done
0 wrong; 65 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41645, 808, 12, 504, 2103]
200,40,4,0,200,1000: mean 445, p50 386, p90 692, p99 1209, most 3284 ms, 2.9% over 1 s; 646 frames an audit {Finish=0, Mapping=32, PingOrPong=4, Visit=307, VisitReply=307}, with heights {known=2006, taught=560, unknown or own=4409}, in 645 packets and 338 kB, 4.9% for learning
```

## Heights alone, at 23ff1367

The runs of small0 and small3, by levels and seed.

```
levels 0, seed 8101
wait,400: KnownLoops[known=236, all=236]; 236971 frames, 194228 KB; the busiest node worked 7302 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 30 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41497, 867, 11, 636, 2455]
200,40,4,0,200,1000: mean 437, p50 385, p90 674, p99 981, most 2095 ms, 0.9% over 1 s; 650 frames an audit {EndedQueries=0, Mapping=3, PingOrPong=1, Visit=324, VisitReply=324}, with heights {known=1412, taught=545, unknown or own=3071}, in 648 packets and 283 kB, 0.5% for learning; busiest nodes [n236 51, n381 49, n20 49, n136 43, n87 43, n385 43, n271 40, n88 39]%, mean 11%; now 466 s
subjects,FRESH: done
0 wrong; 26 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [37542, 731, 11, 473, 2222]
200,40,4,0,200,1000: mean 398, p50 369, p90 571, p99 852, most 1910 ms, 0.1% over 1 s; 628 frames an audit {Finish=0, Mapping=35, PingOrPong=0, Visit=297, VisitReply=297}, with heights {known=1729, taught=365, unknown or own=2179}, in 627 packets and 252 kB, 5.6% for learning; busiest nodes [n36 68, n24 53, n21 41, n30 37, n0* 37, n22 37, n5* 37, n2* 36]%, mean 13%; now 533 s
levels 0, seed 8102
wait,400: KnownLoops[known=236, all=236]; 234330 frames, 193182 KB; the busiest node worked 9871 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 39 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [36404, 941, 12, 679, 2176]
200,40,4,0,200,1000: mean 437, p50 374, p90 679, p99 1313, most 2707 ms, 3.7% over 1 s; 616 frames an audit {EndedQueries=0, Finish=0, Mapping=4, PingOrPong=3, Visit=306, VisitReply=306}, with heights {known=1408, taught=631, unknown or own=3164}, in 612 packets and 284 kB, 0.6% for learning; busiest nodes [n243 75, n343 73, n338 61, n32 57, n63 56, n117 52, n158 47, n83 46]%, mean 11%; now 465 s
subjects,FRESH: done
0 wrong; 25 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [33856, 714, 11, 435, 2049]
200,40,4,0,200,1000: mean 382, p50 348, p90 545, p99 867, most 2160 ms, 0.6% over 1 s; 602 frames an audit {Finish=0, Mapping=34, PingOrPong=2, Visit=284, VisitReply=284}, with heights {known=1726, taught=340, unknown or own=2253}, in 602 packets and 261 kB, 5.7% for learning; busiest nodes [n181 60, n99 53, n0* 51, n55 49, n154 40, n7* 38, n33 38, n5* 35]%, mean 13%; now 531 s
levels 0, seed 8103
wait,400: KnownLoops[known=236, all=236]; 238912 frames, 190844 KB; the busiest node worked 8087 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 29 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [47784, 913, 11, 644, 2827]
200,40,4,0,200,1000: mean 445, p50 380, p90 691, p99 1357, most 2287 ms, 3.5% over 1 s; 638 frames an audit {EndedQueries=0, Finish=0, Mapping=3, PingOrPong=3, Visit=317, VisitReply=317}, with heights {known=1361, taught=469, unknown or own=3303}, in 635 packets and 284 kB, 0.5% for learning; busiest nodes [n24 82, n165 71, n357 57, n21 54, n112 49, n202 47, n73 37, n30 33]%, mean 11%; now 467 s
subjects,FRESH: done
0 wrong; 36 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [39639, 771, 11, 514, 2333]
200,40,4,0,200,1000: mean 403, p50 370, p90 591, p99 894, most 2210 ms, 0.5% over 1 s; 651 frames an audit {Finish=0, Mapping=36, PingOrPong=1, Visit=308, VisitReply=308}, with heights {known=2009, taught=570, unknown or own=2613}, in 650 packets and 283 kB, 5.5% for learning; busiest nodes [n102 64, n33 42, n1* 41, n89 39, n324 36, n34 36, n44 35, n45 34]%, mean 13%; now 532 s
levels 3, seed 8101
wait,400: KnownLoops[known=236, all=236]; 216068 frames, 171622 KB; the busiest node worked 5323 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 49 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41280, 907, 12, 599, 2129]
200,40,4,0,200,1000: mean 481, p50 420, p90 760, p99 1222, most 2873 ms, 3.7% over 1 s; 657 frames an audit {EndedQueries=0, Finish=0, Mapping=2, PingOrPong=4, Visit=327, VisitReply=327}, with heights {known=1363, taught=549, unknown or own=4630}, in 653 packets and 342 kB, 0.3% for learning; busiest nodes [n236 69, n20 60, n385 56, n88 55, n381 53, n136 48, n87 47, n167 41]%, mean 12%; now 467 s
subjects,FRESH: done
0 wrong; 51 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [37895, 749, 11, 480, 1931]
200,40,4,0,200,1000: mean 411, p50 376, p90 594, p99 919, most 2655 ms, 0.6% over 1 s; 626 frames an audit {Finish=0, Mapping=31, PingOrPong=1, Visit=298, VisitReply=298}, with heights {known=1725, taught=372, unknown or own=3668}, in 625 packets and 298 kB, 4.9% for learning; busiest nodes [n36 83, n24 51, n30 41, n21 41, n22 36, n60 34, n20 34, n96 33]%, mean 13%; now 534 s
levels 3, seed 8102
wait,400: KnownLoops[known=236, all=236]; 213715 frames, 175080 KB; the busiest node worked 6824 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 59 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [40144, 970, 12, 714, 2069]
200,40,4,0,200,1000: mean 476, p50 390, p90 830, p99 1435, most 3469 ms, 4.8% over 1 s; 623 frames an audit {EndedQueries=0, Finish=0, Mapping=3, PingOrPong=3, Visit=310, VisitReply=310}, with heights {known=1369, taught=651, unknown or own=4973}, in 619 packets and 345 kB, 0.4% for learning; busiest nodes [n343 85, n243 80, n63 69, n338 61, n32 58, n117 56, n83 47, n158 46]%, mean 11%; now 467 s
subjects,FRESH: done
0 wrong; 46 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [34030, 730, 12, 419, 1773]
200,40,4,0,200,1000: mean 401, p50 359, p90 615, p99 970, most 2786 ms, 0.8% over 1 s; 602 frames an audit {Mapping=30, PingOrPong=2, Visit=286, VisitReply=286}, with heights {known=1692, taught=344, unknown or own=3720}, in 601 packets and 312 kB, 5.0% for learning; busiest nodes [n181 76, n99 69, n55 46, n154 45, n0* 40, n192 38, n33 38, n7* 34]%, mean 13%; now 533 s
levels 3, seed 8103
wait,400: KnownLoops[known=236, all=236]; 219893 frames, 177497 KB; the busiest node worked 5828 ms; now 400 s
subjects,WARM_UP: done
0 wrong; 58 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [44296, 880, 12, 612, 2250]
200,40,4,0,200,1000: mean 464, p50 404, p90 714, p99 1298, most 3041 ms, 3.0% over 1 s; 643 frames an audit {EndedQueries=0, Finish=0, Mapping=3, PingOrPong=4, Visit=320, VisitReply=320}, with heights {known=1357, taught=468, unknown or own=4955}, in 639 packets and 345 kB, 0.5% for learning; busiest nodes [n24 92, n165 92, n357 78, n21 72, n112 55, n202 52, n187 43, n73 41]%, mean 12%; now 467 s
subjects,FRESH: done
0 wrong; 65 large audits at one core, mean rows, ms, hops, origin's busy ms, kB: [41645, 826, 12, 511, 2106]
200,40,4,0,200,1000: mean 434, p50 386, p90 672, p99 1153, most 3120 ms, 1.9% over 1 s; 652 frames an audit {Finish=0, Mapping=32, PingOrPong=3, Visit=310, VisitReply=310}, with heights {known=2007, taught=568, unknown or own=4408}, in 651 packets and 338 kB, 4.9% for learning; busiest nodes [n102 82, n324 42, n89 42, n33 39, n34 36, n132 36, n80 36, n174 35]%, mean 13%; now 533 s
```
