package org.peerlog.peer.copy;

import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.LinkNews;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.ReadIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy's {@link ReadIndex}. It has a mailbox of its own, since the copy's may spend minutes on
 * building an index or undoing a load. Any thread may call.
 */
final class HostedReadIndex implements ReadIndex.Host, Mailbox.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(HostedReadIndex.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final long LONGEST_WAIT_SECONDS = 3;

  private final Text peer;
  private final CopyResources node;
  private final ReadIndex index;
  private final Mailbox mailbox;
  private final LinkNews<ReadIndex> news;

  private ReadIndex.@Nullable View view;
  private volatile boolean hasReads;

  HostedReadIndex(Text peer, CopyResources node) {
    this.peer = peer;
    this.node = node;
    index = new ReadIndex(peer, this);
    mailbox = new Mailbox(node.pool(), node.pool(), this);
    news = new LinkNews<>((_, place) -> mailbox.post(() -> place.accept(index)));
  }

  CompletableFuture<Boolean> confirmLatest() {
    var outcome = new CompletableFuture<Boolean>();
    // The index gives up sooner, unless it gets no thread.
    Future<?> limit =
        node.timer()
            .schedule(() -> outcome.complete(false), LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
    mailbox.post(
        () -> {
          hasReads = true;
          index.add(
              isLatest -> {
                limit.cancel(false);
                outcome.complete(isLatest);
              });
        });
    return outcome;
  }

  long newestElsewhere() {
    return index.newestElsewhere();
  }

  /**
   * @param toQueries publishes the same state to them, in one step with this. An earlier view would
   *     confirm a read too soon, and a later one would deny a version that has been read.
   */
  void publish(ReadIndex.@Nullable View next, Runnable toQueries) {
    synchronized (this) {
      view = next;
      toQueries.run();
    }
    if (hasReads) {
      news.tell(node.node(), "view", _ -> {});
    }
  }

  void received(int from, byte[] frame) {
    Runnable release = node.links().quota().of(from).hold(frame);
    mailbox.post(
        () -> {
          release.run();
          try {
            index.received(from, frame);
          } catch (MalformedException e) {
            node.meters().framesRejected.increment();
            LOG.warn("{}: node {} sent a malformed frame: {}", peer, from, e.getMessage());
          }
        });
  }

  void lost(int other) {
    if (hasReads) {
      news.tell(other, "lost", open -> open.lost(other));
    }
  }

  void tick() {
    if (hasReads) {
      news.tell(node.node(), "tick", ReadIndex::tick);
    }
  }

  @Override
  public synchronized ReadIndex.@Nullable View view() {
    return view;
  }

  @Override
  public void send(int other, byte[] frame) {
    node.meters().bytesSent.increment(frame.length);
    node.links().send(other, frame);
    node.links().flush();
  }

  @Override
  public void probe(int other) {
    node.links().probe(other);
  }

  @Override
  public long random() {
    return RANDOM.nextLong();
  }

  @Override
  public boolean flush() {
    index.flush();
    hasReads = !index.isIdle();
    return false;
  }

  @Override
  public boolean isSteady() {
    return true;
  }

  @Override
  public void crashed(Throwable bug) {
    LOG.error("{}: a read could not be confirmed", peer, bug);
    index.abandon();
  }
}
