package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.value.Row;

/** What a rule gives to a call: a binding, and then the name of the peer to ask. A reused view. */
public final class Arguments {
  /** Stands for a peer whose id was not known. */
  public static final int UNRESOLVED = -1;

  private final Row all = new Row();
  private final Row binding = new Row();
  private int peerId;

  /**
   * @param peerId that of the peer which the last column names. Ids are never reused, so it stays
   *     right for as long as that peer is in the directory.
   */
  public Arguments wrap(Row row, int bindingBytes, int peerId) {
    all.wrap(row.bytes(), row.from(), row.to());
    binding.wrap(row.bytes(), row.from(), row.from() + bindingBytes);
    this.peerId = peerId;
    return this;
  }

  public Row all() {
    return all;
  }

  public Row binding() {
    return binding;
  }

  public Row peerName() {
    return new Row(all.bytes(), binding.to(), all.to());
  }

  public int peerId() {
    return peerId;
  }
}
