package org.peerlog.peer.mesh.handshake;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.PublicKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.socket.Connection;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.trust.Dismissal;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.TrustException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads a new directory. A node announces its serial; one that is behind answers with its own,
 * and gets the directory. So each node is sent the text about once, not once by every other.
 */
public final class Gossip {
  /** Asking at a random moment spreads the asking over those who have it by then. */
  private static final long ASK_WITHIN_NANOS = Duration.ofMillis(500).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(Gossip.class);

  /**
   * For the texts that arrive during handshakes. It is apart from the links' quota, so that those
   * who have been removed can't crowd out members' frames.
   */
  private final FrameQuota unproven = new FrameQuota(8L * Frame.MAX_DIRECTORY_BYTES);

  /** Only the authority can add to these keys, by signing a certificate. */
  private final Map<PublicKey, FrameQuota.Share> shares = new ConcurrentHashMap<>();

  private final NodeFolder folder;
  private final Executor housekeeper;
  private final AtomicBoolean isDismissing = new AtomicBoolean();

  public Gossip(NodeFolder folder, Executor housekeeper) {
    this.folder = folder;
    this.housekeeper = housekeeper;
  }

  /** What may be held for the holder of a key, which may be that of a removed member. */
  FrameQuota.Share shareOf(PublicKey sender) {
    return shares.computeIfAbsent(sender, _ -> unproven.newShare());
  }

  /**
   * Checks and saves a directory, off the I/O threads. Fails if it is not what was claimed.
   *
   * @param sender pays for the text until it has been checked, even if its connection ends first
   * @throws MalformedException if too many of its texts are waiting
   */
  CompletableFuture<Void> adopt(byte[] text, long claimedSerial, FrameQuota.Share sender) {
    if (folder.get().serial() >= claimedSerial) {
      return CompletableFuture.completedFuture(null);
    }
    Runnable release = sender.hold(text);
    return CompletableFuture.runAsync(
        () -> {
          release.run();
          if (folder.get().serial() < claimedSerial && !folder.offer(new String(text, UTF_8))) {
            throw new TrustException("the directory is older than was claimed");
          }
        },
        housekeeper);
  }

  /** See {@link NodeFolder#compare}. It never fails, since the text may be of a retired key. */
  CompletableFuture<Void> compare(byte[] text, FrameQuota.Share sender) {
    Runnable release = sender.hold(text);
    return CompletableFuture.runAsync(
        () -> {
          release.run();
          try {
            folder.compare(new String(text, UTF_8));
          } catch (TrustException | ConfigException e) {
            LOG.debug("Another node's directory can't be compared: {}", e.getMessage());
          }
        },
        housekeeper);
  }

  /** Checks the notice here, so that only the authority can queue work. */
  void takeDismissal(String line) {
    Dismissal notice = Dismissal.verify(line, folder.credentials().authorities());
    if (folder.isNews(notice) && isDismissing.compareAndSet(false, true)) {
      housekeeper.execute(
          () -> {
            isDismissing.set(false);
            folder.dismiss(notice);
          });
    }
  }

  /** One connection's part, on its link's thread. Its state bounds what a member can make us do. */
  public final class Exchange {
    private final IoThread thread;
    private final Consumer<Frame> send;
    private final FrameQuota.Share share;
    private long announced;
    private long sent;
    private long wanted;
    private boolean asking;
    private boolean adopting;

    public Exchange(
        IoThread thread, Consumer<Frame> send, FrameQuota.Share share, long sharedSerial) {
      this.share = share;
      this.thread = thread;
      this.send = send;
      this.announced = sharedSerial;
    }

    public void announce() {
      long serial = folder.get().serial();
      if (serial > announced) {
        announced = serial;
        send.accept(Frame.serial(serial));
      }
    }

    public void receivedSerial(Frame frame) {
      long theirs = new ByteReader(frame.payload()).getLong();
      SignedDirectory own = folder.signedDirectory();
      if (theirs < own.serial() && sent < own.serial()) {
        sent = own.serial();
        send.accept(Frame.directory(own.text()));
      } else if (theirs > own.serial()) {
        wanted = Math.max(wanted, theirs);
        askSoon();
      }
    }

    public void receivedDirectory(Frame frame) {
      if (frame.payload().length > Frame.MAX_DIRECTORY_BYTES) {
        throw new MalformedException("the directory is too large");
      }
      // An honest node sends only when asked, and we never ask while adopting.
      if (adopting) {
        return;
      }
      adopting = true;
      adopt(frame.payload(), wanted, share)
          .whenCompleteAsync((_, _) -> adopting = false, thread)
          .exceptionally(
              error -> {
                LOG.warn("Ignoring a directory from another node: {}", Connection.describe(error));
                return null;
              });
    }

    private void askSoon() {
      if (!asking) {
        asking = true;
        thread.after(ThreadLocalRandom.current().nextLong(ASK_WITHIN_NANOS), this::ask);
      }
    }

    private void ask() {
      asking = false;
      long serial = folder.get().serial();
      if (adopting) {
        askSoon();
      } else if (serial < wanted) {
        send.accept(Frame.serial(serial));
      }
    }
  }
}
