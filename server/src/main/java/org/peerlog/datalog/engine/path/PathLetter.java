package org.peerlog.datalog.engine.path;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/** What the site of a return address and the site of some links say, by way of the origin. */
sealed interface PathLetter {
  int CHECKS = 0;
  int REPLIES = 1;

  /** Which links do these call now? See {@link Tickets.Scope} for the site and the period. */
  record Checks(long site, int period, List<SubgoalId> links) implements PathLetter {}

  /**
   * @param nonce the id of the replying site, which answers each check once
   */
  record Replies(long nonce, int period, List<Reply> replies) implements PathLetter {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Reply(SubgoalId link, byte[] locked) {}

  default byte[] encode() {
    var out = new ByteWriter(256);
    switch (this) {
      case Checks(long site, int period, List<SubgoalId> links) ->
          SubgoalId.writeAll(links, out.putByte(CHECKS).putLong(site).putVarint(period));
      case Replies(long nonce, int period, List<Reply> replies) -> {
        out.putByte(REPLIES).putLong(nonce).putVarint(period).putVarint(replies.size());
        replies.forEach(each -> each.link.writeTo(out).putBytes(each.locked));
      }
    }
    return out.toArray();
  }

  /** Null if it is malformed. Its sender may have no part in the query, and so must not end it. */
  static @Nullable PathLetter decode(byte[] bytes) {
    try {
      var in = new ByteReader(bytes);
      if (in.getInt(REPLIES) == CHECKS) {
        return new Checks(in.getLong(), in.getInt(), SubgoalId.readAll(in));
      }
      var letter = new Replies(in.getLong(), in.getInt(), new ArrayList<>());
      for (int left = in.getCount(); left > 0; left--) {
        letter.replies.add(new Reply(SubgoalId.readFrom(in), in.getBytes()));
      }
      return letter;
    } catch (MalformedException _) {
      return null;
    }
  }
}
