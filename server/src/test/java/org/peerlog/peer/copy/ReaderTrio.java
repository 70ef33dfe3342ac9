package org.peerlog.peer.copy;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.peerlog.datalog.store.LossAges;

/**
 * The versions and {@link Readers} of a primary, which is copy 0, and two replicas. They tell each
 * other what replication would, and a replica that is out of step misses both.
 */
public final class ReaderTrio {
  private static final long DAY_MILLIS = 24 * 3_600_000;

  private final LongSupplier clockMillis;
  private final Readers[] copies = new Readers[3];
  private final VersionAges[] ages = new VersionAges[3];
  private final long[] shown = new long[3];
  private final boolean[] isInStep = new boolean[3];
  private final boolean[] isServing = new boolean[3];
  private final boolean[] isEmpty = new boolean[3];
  private long shiftMillis = -DAY_MILLIS;

  /** All have been in step at this version for a day. */
  public ReaderTrio(LongSupplier clockMillis, long version) {
    this.clockMillis = () -> clockMillis.getAsLong() + shiftMillis;
    for (int index = 0; index < 3; index++) {
      copies[index] = new Readers(this.clockMillis);
      ages[index] = new VersionAges(this.clockMillis);
      show(index, version);
    }
    join(1);
    join(2);
    shiftMillis = 0;
  }

  public Readers copy(int index) {
    return copies[index];
  }

  public long shown(int index) {
    return shown[index];
  }

  public boolean isServing(int index) {
    return isServing[index];
  }

  public boolean isInStep(int replica) {
    return isInStep[replica];
  }

  public LossAges lossesBefore(int index, long version, int originNode) {
    LossAges losses = copies[index].losses().before(version, originNode);
    return losses.withTwoReplicas(ages[index].millisOf(version));
  }

  private void show(int index, long version) {
    shown[index] = version;
    isEmpty[index] = false;
    ages[index].serve(version, /* keepsEarlier= */ true);
  }

  /**
   * The primary goes on with this replica's word, and hears the other's readers only afterwards.
   */
  public void write(int faster) {
    long version = shown[0];
    List<Integer> replicas = IntStream.of(1, 2).filter(this::isInStep).boxed().toList();
    sendReaders(faster, List.of(0));
    sendReaders(0, replicas);
    show(0, version + 1);
    if (isInStep[3 - faster]) {
      sendReaders(3 - faster, List.of(0));
    }
    replicas.forEach(replica -> show(replica, version + 1));
  }

  private void sendReaders(int from, List<Integer> receivers) {
    var named = copies[from].list(shown[from]);
    var _ = copies[from].keep(named, shown[from]);
    var news = copies[from].losses().takeNews(false);
    for (int to : receivers) {
      var _ = copies[to].keep(named, shown[to]);
      copies[to].losses().hear(news, true, shown[to], shown[to]);
    }
  }

  public void leave(int replica) {
    isInStep[replica] = false;
  }

  /**
   * That copy forgets its readers. A primary meets both replicas at once, and opens its epoch with
   * the one that has the longer log, since the other has yet to be sent it.
   */
  public void restart(int index, boolean losesDisk) {
    Readers saved = copies[index];
    copies[index] = new Readers(clockMillis);
    if (!losesDisk) {
      copies[index].replaceVersions(saved.versions());
      copies[index].losses().recall(saved.losses().takeUnsaved());
    }
    ages[index] = new VersionAges(clockMillis);
    isEmpty[index] |= losesDisk;
    isServing[index] = false;
    isInStep[index] = false;
    if (index == 0) {
      int first = logged(2) > logged(1) ? 2 : 1;
      join(first);
      join(3 - first);
    }
  }

  private long logged(int replica) {
    return isEmpty[replica] ? 0 : shown[replica];
  }

  public void join(int replica) {
    introduce(0, replica);
    introduce(replica, 0);
    show(0, shown[0]);
    show(replica, shown[0]);
    isInStep[replica] = true;
    isServing[replica] = true;
    isServing[0] = true;
  }

  private void introduce(int from, int to) {
    boolean hasMissedNoWrite = to == 0 && isServing[0];
    copies[to]
        .losses()
        .hear(
            copies[from].losses().takeNews(true),
            hasMissedNoWrite,
            shown[to],
            shown[hasMissedNoWrite ? to : from]);
    if (isServing[from]) {
      sendReaders(from, hasMissedNoWrite ? List.of(to) : List.of());
    }
    if (!hasMissedNoWrite) {
      ages[to].hear(ages[from].latest());
      var _ = copies[to].adopt(copies[from].versions());
    }
  }
}
