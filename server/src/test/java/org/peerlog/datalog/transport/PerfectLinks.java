package org.peerlog.datalog.transport;

/** Links that never buffer, congest or need a probe, so that a test says only where frames go. */
public interface PerfectLinks extends Links {
  @Override
  default void flush() {}

  @Override
  default void probe(int node) {}

  @Override
  default boolean isCongested(int node) {
    return false;
  }
}
