package org.peerlog.server.http.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import org.peerlog.server.http.exchange.Json;

/** How far one load has got. One thread at a time writes it, and any may read. */
final class LoadProgress {
  enum Phase {
    RECEIVING,
    COMPARING,
    CHECKING,
    SAVING
  }

  private final int peer;
  private final String id;
  private volatile Phase phase = Phase.RECEIVING;
  private volatile long done;
  private volatile long total;

  LoadProgress(int peer, String id) {
    this.peer = peer;
    this.id = id;
  }

  int peer() {
    return peer;
  }

  /**
   * @param rows how many the phase has to go through; 0 if that is not known
   */
  void begin(Phase next, long rows) {
    done = 0;
    total = rows;
    phase = next;
  }

  void reached(long rows) {
    done = rows;
  }

  ObjectNode toJson() {
    return Json.object()
        .put("id", id)
        .put("phase", phase.name().toLowerCase(Locale.ROOT))
        .put("done", done)
        .put("total", total);
  }
}
