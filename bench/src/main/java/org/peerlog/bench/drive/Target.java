package org.peerlog.bench.drive;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Writes;

/** A loaded system under measurement. Calls block, and come from thousands of virtual threads. */
public interface Target extends AutoCloseable {
  /** Returns not much later than the deadline, whatever happens. */
  Reply ask(Ask ask, Duration deadline);

  /** Opens the connections that these questions would need if they were all asked at once. */
  default void connectFor(List<Ask> asks) throws IOException {}

  /** From now on, questions may use what the system has kept of earlier ones. */
  default void useKeptTables() {}

  /** How many writes a peer has taken since it was loaded. */
  int writesTaken(int peer) throws IOException;

  /** Applies a write durably, but only if the peer has taken exactly {@code k}. */
  void write(int peer, int k, Writes.Write write) throws IOException;

  /** Returns once the peer has taken so many syncs, with how many facts this call has sent. */
  default long sync(int peer, int count, Writes writes) throws IOException {
    throw new IOException("only Peerlog takes syncs");
  }

  /** The sum of one of Peerlog's counters over its nodes. 0 for a system that lacks it. */
  default double counter(String name) throws IOException {
    return 0;
  }

  /** The name of the process that a peer's audits are sent to. */
  String nodeOf(int peer);

  @Override
  void close();
}
