package org.peerlog.server.admission;

/** Why a query is refused. Each has a count in the metrics. */
enum Reason {
  /** It lost the draw against the backlog of a node that it would probably need. */
  BACKLOG,
  /** Its origin has just started, among busy nodes, and an earlier query there is slow. */
  COLD,
  /** Its origin has no place for it. */
  ORIGIN_FULL,
  /** A keeper has no place for it, or has just had none for another. */
  KEEPER_FULL,
  /** A keeper that may be full has not answered. */
  KEEPER_SILENT,
  /** It had a place, but there was no room to start it in time. */
  UNSTARTED,
  /** It had started, and its first second showed that it should not have. */
  MISJUDGED,
  /** It had started, and load made it late. */
  LATE
}
