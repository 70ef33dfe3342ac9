package org.peerlog.datalog.plan;

/** Whether a goal's answers each carry a proof, and who will handle it. */
public enum Evidence {
  NONE,
  /** The proof goes straight to the origin, and may show whatever the asker may read. */
  DIRECT,
  /** It passes through other peers, and may show only what all may read. */
  RELAYED
}
