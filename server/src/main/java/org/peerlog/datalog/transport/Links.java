package org.peerlog.datalog.transport;

import org.peerlog.datalog.release.Release;

/**
 * This node's links to all others on one {@link Lane}. Any thread may call; nothing blocks.
 *
 * <p>Invariant: a frame either arrives, once and in order, or its sender hears {@link
 * Listener#lost}, at the latest soon after a {@link #probe}. Nothing is resent: queries and
 * replication each know a better way to recover. A link is dialled when it is first needed, and an
 * idle one is silent, so a large mesh costs nothing at rest.
 */
public interface Links {

  /** Queues a frame, and takes over the array. It may wait for the next {@link #flush}. */
  void send(int node, byte[] frame);

  /** Sends what is queued, with one write for each link. */
  void flush();

  /**
   * Asks for a sign of life, unless one came just now. Without one the node is soon suspected, and
   * later lost. Cheap to repeat.
   */
  void probe(int node);

  /** Whether the node has lately answered most probes, but far later than its distance explains. */
  default boolean isLagging(int node) {
    return false;
  }

  /** Whether so much is queued for this node that the sender should hold back. */
  boolean isCongested(int node);

  /** A listener that makes a frame wait must hold room for it here. */
  default FrameQuota quota() {
    return FrameQuota.UNLIMITED;
  }

  default Seals seals() {
    return Seals.NONE;
  }

  /**
   * The newest wire version in which a frame may be sent to the node. With no connection it is this
   * release's oldest, since the frame then waits for whichever release answers.
   */
  default int wireVersion(int node) {
    return Release.CURRENT.wire().newest();
  }

  /** Whether there is a connection now. To ask does not dial. */
  default boolean isConnected(int node) {
    return true;
  }

  default Releases releases() {
    return Releases.UNKNOWN;
  }

  /** Called on I/O threads, and in order for any one node. Must not block. */
  interface Listener {
    /**
     * @param node proven by its certificate
     */
    void received(int node, byte[] frame);

    /**
     * A connection to or from the node closed, fell silent or could not be made; frames may have
     * been lost. The transport redials, with back-off, until it can say {@link #restored}.
     */
    void lost(int node);

    /** A node that was lost has answered again. */
    void restored(int node);

    /**
     * The node is slow to answer a probe or a dial. Nothing has been lost, and the link stays open.
     * Either {@link #cleared} or {@link #lost} follows.
     */
    default void suspected(int node) {}

    /** A node that was suspected has answered after all. */
    default void cleared(int node) {}
  }
}
