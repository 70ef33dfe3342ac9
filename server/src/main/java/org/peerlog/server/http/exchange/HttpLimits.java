package org.peerlog.server.http.exchange;

import java.time.Duration;

/**
 * What clients may take of a node.
 *
 * @param bodyBytes for one body that is not an upload
 * @param threads event loops; as many more threads parse and plan large requests
 * @param uploads long uploads under way at once; others wait their turn
 * @param patience with a client that should be sending or reading, and is not
 * @param uploadPause the longest silence in an upload, whose rows may come from a slow export
 */
public record HttpLimits(
    int threads,
    int connections,
    int bodyBytes,
    int uploads,
    Duration patience,
    Duration uploadPause) {
  public HttpLimits(int threads, int connections, int bodyBytes, int uploads, Duration patience) {
    this(threads, connections, bodyBytes, uploads, patience, Duration.ofHours(1));
  }
}
