package org.peerlog.peer.replication;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EntryCodes codes} of the versions that a node has secured as the primary, in rising
 * order. It is kept outside the data folder, so a replica that refills the node can be held to
 * every one of them. It may lack any code, and never fails.
 */
public interface CodeLedger {
  /** As on an entry. */
  record Code(Position place, long mac) {}

  @Nullable Code last();

  /** Its version must be later than the last one's. */
  void add(Code code);

  /** Removes codes from the end, for as long as they pass a test. */
  void removeLastWhile(Predicate<Code> isToGo);

  /** Gives back the room of the codes before a version. */
  void removeBefore(long version);

  void forEach(Consumer<Code> visitor);
}
