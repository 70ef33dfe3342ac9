package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.ReplicationMessage.Adopt;
import org.peerlog.peer.replication.ReplicationMessage.Adopted;
import org.peerlog.peer.replication.ReplicationMessage.Ages;
import org.peerlog.peer.replication.ReplicationMessage.AskLatest;
import org.peerlog.peer.replication.ReplicationMessage.Call;
import org.peerlog.peer.replication.ReplicationMessage.Confirm;
import org.peerlog.peer.replication.ReplicationMessage.Conflict;
import org.peerlog.peer.replication.ReplicationMessage.Entries;
import org.peerlog.peer.replication.ReplicationMessage.Fetch;
import org.peerlog.peer.replication.ReplicationMessage.Forget;
import org.peerlog.peer.replication.ReplicationMessage.Hello;
import org.peerlog.peer.replication.ReplicationMessage.Install;
import org.peerlog.peer.replication.ReplicationMessage.Introduction;
import org.peerlog.peer.replication.ReplicationMessage.KeptVersions;
import org.peerlog.peer.replication.ReplicationMessage.Knock;
import org.peerlog.peer.replication.ReplicationMessage.Latest;
import org.peerlog.peer.replication.ReplicationMessage.Leave;
import org.peerlog.peer.replication.ReplicationMessage.NextPart;
import org.peerlog.peer.replication.ReplicationMessage.NotServing;
import org.peerlog.peer.replication.ReplicationMessage.Open;
import org.peerlog.peer.replication.ReplicationMessage.Opened;
import org.peerlog.peer.replication.ReplicationMessage.PartTaken;
import org.peerlog.peer.replication.ReplicationMessage.Piece;
import org.peerlog.peer.replication.ReplicationMessage.Present;
import org.peerlog.peer.replication.ReplicationMessage.ReaderLosses;
import org.peerlog.peer.replication.ReplicationMessage.Readers;
import org.peerlog.peer.replication.ReplicationMessage.Restored;
import org.peerlog.peer.replication.ReplicationMessage.Resume;
import org.peerlog.peer.replication.ReplicationMessage.Retired;
import org.peerlog.peer.replication.ReplicationMessage.Show;
import org.peerlog.peer.replication.ReplicationMessage.Shown;
import org.peerlog.peer.replication.ReplicationMessage.Stamped;
import org.peerlog.peer.replication.ReplicationMessage.Waiting;
import org.peerlog.peer.replication.ReplicationMessage.Welcome;

/**
 * A message on the wire: the peer's name, the reconciliation's id, a tag, then the message's
 * fields. A number would not do for the peer: its owner does not sign that, so two nodes can be
 * given different ones.
 */
record ReplicationFrame(Text peer, long reconciliation, ReplicationMessage message) {
  private static final int KNOCK = 1;
  private static final int HELLO = 2;
  private static final int WELCOME = 3;
  private static final int FETCH = 4;
  private static final int ENTRIES = 5;
  private static final int PIECE = 6;
  private static final int INSTALL = 7;
  private static final int CONFIRM = 8;
  private static final int OPEN = 9;
  private static final int OPENED = 10;
  private static final int LEAVE = 11;
  private static final int CONFLICT = 12;
  private static final int SHOW = 13;
  private static final int SHOWN = 14;
  private static final int READERS = 17;
  private static final int KEPT_VERSIONS = 18;
  private static final int READER_LOSSES = 36;
  private static final int ADOPT = 19;
  private static final int ADOPTED = 20;
  private static final int DATED_ENTRIES = 21;
  private static final int FORGET = 30;
  private static final int NEXT_PART = 32;
  private static final int PART_TAKEN = 33;
  private static final int CALL = 40;
  private static final int PRESENT = 41;
  private static final int STAMPED = 42;
  private static final int WAITING = 43;
  private static final int ASK_LATEST = 50;
  private static final int LATEST = 51;
  private static final int NOT_SERVING = 52;
  private static final int RESUME = 53;
  private static final int RETIRED = 54;
  private static final int AGES = 55;
  private static final int RESTORED = 56;

  /** No replicator sees these; see {@link FrameHeaders}. */
  static final int NOTE = 57;

  static final int LOAD_EXPECTED = 58;

  // How a summary begins, if not with 0.
  private static final int WHOLE = 1;
  private static final int SKIPPABLE = 2;

  // The bits of a welcome.
  private static final int HOLDS_YOURS = 1;
  private static final int HOLDS_SETTLED = 2;

  private static final int LONGEST_KEY = 128;

  /** Leaves room to count on from any version that a partner names. */
  private static final long LARGEST_NUMBER = Long.MAX_VALUE / 2;

  private static final int HEADER_BYTES = 64;
  private static final int MOST_QUICK_BYTES = 1024;

  byte[] encode() {
    var out = new ByteWriter(capacity()).putBytes(peer.utf8()).putLong(reconciliation);
    ByteWriter whole =
        switch (message) {
          case Knock _ -> out.putByte(KNOCK);
          case Hello(LogSummary summary, Introduction from) ->
              put(put(out.putByte(HELLO), summary), from);
          case Welcome welcome -> put(out.putByte(WELCOME), welcome);
          case Show(long version) -> out.putByte(SHOW).putVarint(version);
          case Shown(long version) -> out.putByte(SHOWN).putVarint(version);
          case Readers(long version, List<OpenQuery> queries) ->
              putQueries(out.putByte(READERS).putVarint(version), queries);
          case KeptVersions(Map<OpenQuery, Long> versions) ->
              put(out.putByte(KEPT_VERSIONS), versions);
          case ReaderLosses(long version, List<ReaderLoss> losses) ->
              putLosses(out.putByte(READER_LOSSES).putVarint(version), losses);
          case Forget(Forgotten order) -> put(out.putByte(FORGET), order);
          case Call(long placement) -> out.putByte(CALL).putLong(placement);
          case Present(String key, RollAnswer answer) ->
              put(out.putByte(PRESENT).putString(key), answer);
          case AskLatest(long placement) -> out.putByte(ASK_LATEST).putLong(placement);
          case Latest(long skippableUnder, Position shown, long safe, long forgottenBefore) ->
              put(out.putByte(LATEST).putLong(skippableUnder), shown)
                  .putVarint(safe)
                  .putVarint(forgottenBefore);
          case NotServing _ -> out.putByte(NOT_SERVING);
          case Resume(byte[] bookmark) -> out.putByte(RESUME).putBytes(bookmark);
          case Retired(Position end, long shown, long forgottenBefore) ->
              put(out.putByte(RETIRED), end).putVarint(shown).putVarint(forgottenBefore);
          case Ages(Map<Long, Long> millis) -> putAges(out.putByte(AGES), millis);
          case Restored _ -> out.putByte(RESTORED);
          case Stamped _ -> out.putByte(STAMPED);
          case Waiting(String reason) -> out.putByte(WAITING).putString(reason);
          case Conflict _ -> out.putByte(CONFLICT);
          case Fetch(Position end) -> put(out.putByte(FETCH), end);
          case Entries(List<Entry> entries, Map<Long, Long> times) ->
              times.isEmpty()
                  ? put(out.putByte(ENTRIES), entries)
                  : putTimes(put(out.putByte(DATED_ENTRIES), entries), entries, times);
          case Piece(long index, byte[] bytes) ->
              out.putByte(PIECE).putVarint(index).putBytes(bytes);
          case NextPart(Part(long version, long epoch, long index, byte[] payload)) ->
              out.putByte(NEXT_PART)
                  .putVarint(version)
                  .putVarint(epoch)
                  .putVarint(index)
                  .putBytes(payload);
          case PartTaken(long index) -> out.putByte(PART_TAKEN).putVarint(index);
          case Install(long pieces) -> out.putByte(INSTALL).putVarint(pieces);
          case Confirm(long taken, Position end) -> put(out.putByte(CONFIRM).putVarint(taken), end);
          case Adopt(Position end) -> put(out.putByte(ADOPT), end);
          case Adopted _ -> out.putByte(ADOPTED);
          case Open(Position end) -> put(out.putByte(OPEN), end);
          case Opened _ -> out.putByte(OPENED);
          case Leave(boolean stopped, String reason) ->
              put(out.putByte(LEAVE), stopped).putString(reason);
        };
    return whole.toArray();
  }

  /**
   * @throws MalformedException if the bytes are anything but one whole frame
   */
  static ReplicationFrame decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    var frame = new ReplicationFrame(new Text(in.getBytes()), in.getLong(), message(in));
    if (in.remaining() > 0) {
      throw new MalformedException("bytes follow the message");
    }
    return frame;
  }

  /** Reads only the header. */
  static boolean isOfRollCall(byte[] bytes) {
    int tag = tagOf(bytes);
    return tag == CALL || tag == PRESENT;
  }

  static boolean isOfReadIndex(byte[] bytes) {
    try {
      int tag = tagOf(bytes);
      return tag == ASK_LATEST || tag == LATEST || tag == NOT_SERVING;
    } catch (MalformedException _) {
      return false; // It is reported when it is decoded.
    }
  }

  static boolean needsNoSync(byte[] bytes) {
    try {
      int tag = tagOf(bytes);
      return bytes.length <= MOST_QUICK_BYTES
          && (tag == CONFIRM || tag == SHOW || tag == SHOWN || tag == READERS);
    } catch (MalformedException _) {
      return false; // It is reported when it is decoded.
    }
  }

  private static int tagOf(byte[] bytes) {
    var in = new ByteReader(bytes);
    var _ = in.getBytes();
    var _ = in.getLong();
    return in.getByte();
  }

  private static ReplicationMessage message(ByteReader in) {
    int tag = in.getByte();
    return switch (tag) {
      case KNOCK -> new Knock();
      case HELLO -> new Hello(summary(in), introduction(in));
      case WELCOME -> welcome(in);
      case SHOW -> new Show(number(in));
      case SHOWN -> new Shown(number(in));
      case READERS -> new Readers(number(in), queries(in));
      case KEPT_VERSIONS -> new KeptVersions(versions(in));
      case READER_LOSSES -> new ReaderLosses(number(in), losses(in));
      case FORGET -> new Forget(forgotten(in));
      case CALL -> new Call(in.getLong());
      case PRESENT -> new Present(key(in), answer(in));
      case ASK_LATEST -> new AskLatest(in.getLong());
      case LATEST -> new Latest(in.getLong(), position(in), number(in), number(in));
      case NOT_SERVING -> new NotServing();
      case RESUME -> new Resume(in.getBytes());
      case RETIRED -> new Retired(position(in), number(in), number(in));
      case AGES -> new Ages(ages(in));
      case RESTORED -> new Restored();
      case STAMPED -> new Stamped();
      case WAITING -> new Waiting(in.getString());
      case CONFLICT -> new Conflict();
      case FETCH -> new Fetch(position(in));
      case ENTRIES -> new Entries(entries(in));
      case DATED_ENTRIES -> withTimes(entries(in), in);
      case PIECE -> new Piece(number(in), in.getBytes());
      case NEXT_PART -> new NextPart(new Part(number(in), number(in), number(in), in.getBytes()));
      case PART_TAKEN -> new PartTaken(number(in));
      case INSTALL -> new Install(number(in));
      case CONFIRM -> new Confirm(number(in), position(in));
      case ADOPT -> new Adopt(position(in));
      case ADOPTED -> new Adopted();
      case OPEN -> new Open(position(in));
      case OPENED -> new Opened();
      case LEAVE -> new Leave(flag(in), in.getString());
      default -> throw new MalformedException("no message has the tag " + tag);
    };
  }

  private int capacity() {
    int bytes = HEADER_BYTES;
    if (message instanceof Entries(List<Entry> entries, _)) {
      for (Entry entry : entries) {
        bytes += HEADER_BYTES + entry.payload().length;
      }
    }
    return bytes;
  }

  private static ByteWriter put(ByteWriter out, Forgotten order) {
    return out.putVarint(order.before()).putLong(order.mac());
  }

  private static Forgotten forgotten(ByteReader in) {
    return new Forgotten(number(in), in.getLong());
  }

  private static ByteWriter put(ByteWriter out, boolean flag) {
    return out.putByte(flag ? 1 : 0);
  }

  private static ByteWriter put(ByteWriter out, Position position) {
    return out.putVarint(position.version()).putVarint(position.epoch());
  }

  private static ByteWriter put(ByteWriter out, Reach reach) {
    out.putVarint(reach.marks().size());
    reach.marks().forEach(mark -> put(out, mark.place()).putVarint(mark.adopted()));
    return out;
  }

  static ByteWriter put(ByteWriter out, RollAnswer answer) {
    out.putLong(answer.process()).putLong(answer.stamp());
    put(out, answer.reach());
    Forgotten order = answer.forgotten();
    return put(order.before() == 0 ? out.putVarint(0) : put(out, order), answer.tellsLog());
  }

  static RollAnswer answer(ByteReader in) {
    return new RollAnswer(in.getLong(), in.getLong(), reach(in), forgottenIfAny(in), flag(in));
  }

  private static Forgotten forgottenIfAny(ByteReader in) {
    long before = number(in);
    return before == 0 ? Forgotten.NOTHING : new Forgotten(before, in.getLong());
  }

  private static Reach reach(ByteReader in) {
    var marks = new ArrayList<Reach.Mark>();
    for (int left = in.getInt(Reach.MOST_MARKS); left > 0; left--) {
      marks.add(new Reach.Mark(position(in), number(in)));
    }
    return new Reach(marks);
  }

  private static ByteWriter put(ByteWriter out, LogSummary summary) {
    if (summary.skippableUnder() == Roster.NO_STAMP) {
      out.putByte(summary.isWhole() ? WHOLE : 0);
    } else {
      out.putByte(SKIPPABLE).putLong(summary.skippableUnder());
    }
    put(out, summary.end()).putLong(summary.mac()).putVarint(summary.adopted());
    out.putVarint(summary.ends().size());
    summary.ends().forEach(end -> put(out.putVarint(end.epoch()), end.position()));
    return put(put(out, summary.known()), summary.lacksKnown())
        .putString(summary.standing().name())
        .putLong(summary.stamp());
  }

  private static ByteWriter put(ByteWriter out, Introduction from) {
    out.putVarint(from.placedAtMillis()).putString(from.key()).putVarint(from.lastSeenAtMillis());
    Reached reached = from.reached();
    return put(put(out, reached.place()), reached.rival()).putVarint(reached.placedAtMillis());
  }

  private static Introduction introduction(ByteReader in) {
    return new Introduction(
        number(in), key(in), number(in), new Reached(position(in), position(in), number(in)));
  }

  private static ByteWriter put(ByteWriter out, List<Entry> entries) {
    out.putVarint(entries.size());
    for (Entry entry : entries) {
      out.putVarint(entry.version())
          .putVarint(entry.epoch())
          .putBytes(entry.payload())
          .putLong(entry.mac());
    }
    return out;
  }

  /** One for each entry, or 0, so a partner can't date any version but those that it sends. */
  private static ByteWriter putTimes(ByteWriter out, List<Entry> entries, Map<Long, Long> times) {
    entries.forEach(entry -> out.putVarint(times.getOrDefault(entry.version(), 0L)));
    return out;
  }

  private static Entries withTimes(List<Entry> entries, ByteReader in) {
    var times = new LinkedHashMap<Long, Long>();
    for (Entry entry : entries) {
      long millis = number(in);
      if (millis > 0) {
        times.put(entry.version(), millis);
      }
    }
    return new Entries(entries, times);
  }

  private static ByteWriter put(ByteWriter out, OpenQuery query) {
    return out.putLong(query.id()).putVarint(query.originNode()).putVarint(query.senderNode());
  }

  private static OpenQuery query(ByteReader in) {
    return new OpenQuery(in.getLong(), in.getInt(), in.getInt());
  }

  private static ByteWriter putQueries(ByteWriter out, List<OpenQuery> queries) {
    out.putVarint(queries.size());
    queries.forEach(query -> put(out, query));
    return out;
  }

  private static List<OpenQuery> queries(ByteReader in) {
    var queries = new ArrayList<OpenQuery>();
    for (int left = in.getInt(ReplicationLimits.MOST_READERS); left > 0; left--) {
      queries.add(query(in));
    }
    return queries;
  }

  private static ByteWriter put(ByteWriter out, Map<OpenQuery, Long> versions) {
    out.putVarint(versions.size());
    versions.forEach((query, version) -> put(out, query).putVarint(version));
    return out;
  }

  private static Map<OpenQuery, Long> versions(ByteReader in) {
    var versions = new LinkedHashMap<OpenQuery, Long>();
    for (int left = in.getInt(ReplicationLimits.MOST_KEPT_VERSIONS_AT_START); left > 0; left--) {
      versions.put(query(in), number(in));
    }
    return versions;
  }

  /** An origin and a version may each be -1, so both are sent one higher. */
  private static ByteWriter putLosses(ByteWriter out, List<ReaderLoss> losses) {
    out.putVarint(losses.size());
    for (ReaderLoss loss : losses) {
      put(out, loss.isOwn()).putVarint(loss.originNode() + 1L);
      out.putVarint(loss.millis()).putVarint(loss.version() + 1);
    }
    return out;
  }

  private static List<ReaderLoss> losses(ByteReader in) {
    var losses = new ArrayList<ReaderLoss>();
    for (int left = in.getInt(ReplicationLimits.MOST_READER_LOSSES); left > 0; left--) {
      losses.add(new ReaderLoss(flag(in), in.getInt() - 1, number(in), number(in) - 1));
    }
    return losses;
  }

  private static ByteWriter putAges(ByteWriter out, Map<Long, Long> ages) {
    out.putVarint(ages.size());
    ages.forEach((version, millis) -> out.putVarint(version).putVarint(millis));
    return out;
  }

  private static Map<Long, Long> ages(ByteReader in) {
    var ages = new LinkedHashMap<Long, Long>();
    for (int left = in.getInt(ReplicationLimits.MOST_VERSION_AGES); left > 0; left--) {
      ages.put(number(in), number(in));
    }
    return ages;
  }

  private static boolean flag(ByteReader in) {
    return in.getInt(1) == 1;
  }

  private static long number(ByteReader in) {
    long number = in.getVarint();
    if (number < 0 || number > LARGEST_NUMBER) {
      throw new MalformedException(number + " is out of range");
    }
    return number;
  }

  private static Position position(ByteReader in) {
    return new Position(number(in), number(in));
  }

  private static LogSummary summary(ByteReader in) {
    int serves = in.getInt(SKIPPABLE);
    long skippableUnder = serves == SKIPPABLE ? in.getLong() : Roster.NO_STAMP;
    return new LogSummary(
        serves == WHOLE,
        position(in),
        in.getLong(),
        number(in),
        ends(in),
        position(in),
        flag(in),
        standing(in),
        in.getLong(),
        skippableUnder);
  }

  private static Welcome welcome(ByteReader in) {
    LogSummary summary = summary(in);
    int holds = in.getInt(HOLDS_YOURS | HOLDS_SETTLED);
    return new Welcome(
        summary,
        (holds & HOLDS_YOURS) != 0,
        (holds & HOLDS_SETTLED) != 0,
        introduction(in),
        forgotten(in));
  }

  private static ByteWriter put(ByteWriter out, Welcome welcome) {
    put(out, welcome.summary())
        .putByte(
            (welcome.holdsYours() ? HOLDS_YOURS : 0)
                | (welcome.holdsSettled() ? HOLDS_SETTLED : 0));
    return put(put(out, welcome.introduction()), welcome.forgotten());
  }

  private static Standing standing(ByteReader in) {
    try {
      return Standing.valueOf(in.getString());
    } catch (IllegalArgumentException _) {
      throw new MalformedException("there is no such standing");
    }
  }

  /** It may be shown to operators. */
  private static String key(ByteReader in) {
    String key = in.getString();
    if (key.length() > LONGEST_KEY || key.chars().anyMatch(c -> c <= ' ' || c > '~')) {
      throw new MalformedException("that is no key's fingerprint");
    }
    return key;
  }

  private static List<Epochs.End> ends(ByteReader in) {
    var ends = new ArrayList<Epochs.End>();
    for (int left = in.getInt(Epochs.MOST_ENDS); left > 0; left--) {
      ends.add(new Epochs.End(number(in), position(in)));
    }
    return ends;
  }

  private static List<Entry> entries(ByteReader in) {
    var entries = new ArrayList<Entry>();
    for (int left = in.getCount(); left > 0; left--) {
      entries.add(new Entry(number(in), number(in), in.getBytes(), in.getLong()));
    }
    return entries;
  }
}
