package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.path.LineHeights;
import org.peerlog.datalog.engine.wire.Heights;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.value.Row;

/** A node's part in {@link Heights}: it takes a visit's lessons, and gives those of its reply. */
final class HeightReplies {
  private HeightReplies() {}

  /** See {@link VisitReply#heights}. Only the calls that the reply lists anyway are looked up. */
  static byte[] exchange(Visit visit, Row records, WalkShape shape, SiteOpening attempt) {
    LineHeights known = attempt.context.hints().heights();
    int[] lessons = visit.lessons();
    if (lessons == null || known.isOff()) {
      return VisitReply.NO_HEIGHTS;
    }
    for (int lesson : lessons) {
      known.learn(lesson);
    }
    long seed = Heights.seedOf(shape.goal());
    var codes = new ByteArrayList(0);
    for (var entry = new RecordEntry(records, shape.bindingWidth()); entry.next(); ) {
      while (entry.nextCall()) {
        boolean leaves =
            attempt.directory.peer(entry.callee()) instanceof Peer callee
                && !attempt.isHere(callee);
        int code =
            leaves
                ? known.codeOf(Heights.keyOf(seed, entry.callee(), entry.binding()))
                : Heights.UNKNOWN;
        codes.add((byte) code);
      }
    }
    return codes.toByteArray();
  }
}
