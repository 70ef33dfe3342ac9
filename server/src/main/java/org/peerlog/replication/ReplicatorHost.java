package org.peerlog.replication;

/** All that a {@link Replicator} asks of the world, besides its store. */
public interface ReplicatorHost {
  /** To the partner, under the guarantees of a link: once and in order, or reported as lost. */
  void send(byte[] frame);

  /** Asks for a sign of life from the partner's node. */
  void probe();

  /** Whether much is already queued for the partner's node, by any copy. */
  boolean isCongested();

  /** Queries must see this status before this call returns. */
  void publish(Status status);

  /** Takes a checkpoint of the store. */
  Transfer checkpoint();

  /**
   * A message authentication code for a place in this peer's log, which only this node can make.
   */
  long mac(long version, long epoch);

  long random();
}
