package org.peerlog.acceptance.faults;

import java.io.IOException;

/** Something done to a node, at a moment that the test chooses. */
interface Fault {
  void inject() throws IOException, InterruptedException;
}
