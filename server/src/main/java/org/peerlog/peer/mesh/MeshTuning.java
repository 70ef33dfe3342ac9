package org.peerlog.peer.mesh;

/**
 * The choices that a node makes for itself, and that only tests vary.
 *
 * @param threads for the links' sockets
 * @param predials whether to connect to every other node after starting, so that the first queries
 *     do not wait for handshakes
 * @param prefersNativeTls whether to use BoringSSL where it loads, or always the JDK's TLS
 */
record MeshTuning(int threads, boolean predials, boolean prefersNativeTls) {
  private static final int CORES_FOR_EACH_THREAD = 4;
  private static final int MOST_THREADS = 4;

  static MeshTuning forThisMachine() {
    int cores = Runtime.getRuntime().availableProcessors();
    return new MeshTuning(Math.clamp(cores / CORES_FOR_EACH_THREAD, 1, MOST_THREADS), true, true);
  }
}
