package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Messages to frames and back. Every frame starts with its query's id, by which a node picks the
 * worker.
 */
public final class Codec {
  /** Nodes' ids are packed into keys beside other things. */
  public static final int MAX_NODE = 0xFFFF;

  /** Negations nested across peers. */
  public static final int MAX_LEVEL = 4096;

  private static final int KIND_OFFSET = 2 * Long.BYTES + LoadNote.BYTES;

  private static final int WORK = 1;
  private static final int RELEASE = 2;
  private static final int REPORT = 3;
  private static final int NOTICE = 4;
  private static final int CHECK = 5;
  private static final int FINISH = 6;
  private static final int POLL = 7;
  private static final int SERVING = 8;
  private static final int BUNDLE = 9;
  private static final int BRIEFING = 10;
  private static final int PATH_REPLIES = 11;
  private static final int MAPPING = 12;

  // 13 and 14 passed a query to the other copy, up to wire version 12.
  private static final int FINISH_ATTEMPT = 15;
  private static final int RENEW = 20;
  private static final int HOLD = 21;
  private static final int TABLE_CALLS = 22;
  private static final int VISIT = 60;
  private static final int VISIT_REPLY = 61;
  private static final int ENDED_QUERIES = 62;
  private static final int RECALL = 30;
  private static final int RECALLED = 31;
  private static final int NOT_SERVING = 27;
  private static final int LINK_POLL = 28;
  private static final int LINK_WORKS = 29;

  private final ByteWriter out = new ByteWriter(4096);
  private final CompressedEntries compressor = new CompressedEntries();

  public static long queryOf(byte[] frame) {
    return new ByteReader(frame).getLong();
  }

  /** Whether an origin has gathered it. For a frame that is known to be well formed. */
  public static boolean isBundle(byte[] frame) {
    int kind = frame[KIND_OFFSET];
    return kind == BUNDLE || kind == TABLE_CALLS || kind == VISIT;
  }

  public byte[] encode(Message message) {
    return encode(message, /* mayCompress= */ false);
  }

  /**
   * @param mayCompress see {@link CompressedEntries}
   */
  public byte[] encode(Message message, boolean mayCompress) {
    out.clear();
    out.putLong(message.query()).putLong(message.attempt());
    for (int i = 0; i < LoadNote.BYTES; i++) {
      out.putByte(0);
    }
    switch (message) {
      case Message.Work work -> {
        out.putByte(WORK).putLong(work.id()).putBytes(work.terms());
        Fields.put(work.criticalPath(), out).putVarint(work.millisLeft()).putBytes(work.batch());
      }
      case Message.TableCalls visit -> {
        out.putByte(TABLE_CALLS).putLong(visit.id()).putBytes(visit.terms());
        Fields.put(visit.criticalPath(), out)
            .putVarint(visit.millisLeft())
            .putByte(visit.isWide() ? 1 : 0);
        out.putBytes(visit.shape()).putLong(visit.inbox()).putLong(visit.tag());
        out.putBytes(visit.calls());
      }
      case Visit visit -> visit.writeTo(out.putByte(VISIT));
      case VisitReply reply ->
          reply.writeTo(
              out.putByte(VISIT_REPLY),
              mayCompress
                  ? compressor.compress(reply.records(), /* mayPad= */ true)
                  : reply.records());
      case EndedQueries ended -> EndedQueries.write(ended.queries(), out.putByte(ENDED_QUERIES));
      case Message.Release release ->
          out.putByte(RELEASE)
              .putLong(release.id())
              .putVarint(release.level())
              .putVarint(release.throughReport());
      case Message.Bundle bundle -> {
        out.putByte(BUNDLE).putBytes(bundle.terms());
        Fields.put(bundle.criticalPath(), out)
            .putVarint(bundle.millisLeft())
            .putByte(bundle.isWide() ? 1 : 0);
        encodeSealedBatches(bundle.sealedBatches());
        encodeLetters(bundle.letters());
      }
      case Message.PathReplies replies -> {
        out.putByte(PATH_REPLIES).putLong(replies.id());
        encodeLetters(replies.letters());
      }
      case Message.Mapping mapping -> out.putByte(MAPPING).putBytes(mapping.steps());
      case Message.VersionPins versionPins -> {
        out.putByte(BRIEFING).putBytes(versionPins.terms()).putVarint(versionPins.millisLeft());
        PeerCodec.encodeVersions(versionPins.versions(), out);
      }
      case Message.Report report -> encodeReport(report, mayCompress);
      case Message.Notice notice -> NoticeCodec.write(notice, out.putByte(NOTICE));
      case Message.Check _ -> out.putByte(CHECK);
      case Message.Renew _ -> out.putByte(RENEW);
      case Message.Finish finish -> out.putByte(finish.mayRetry() ? FINISH_ATTEMPT : FINISH);
      case Message.Hold hold -> {
        out.putByte(HOLD).putVarint(hold.originPeer()).putString(hold.token());
        out.putVarint(hold.millisLeft()).putVarint(hold.peers().size());
        hold.peers().forEach(out::putVarint);
      }
      case Message.Recall recall -> out.putByte(RECALL).putVarint(recall.peer());
      case Message.Recalled reply -> {
        out.putByte(RECALLED).putVarint(reply.peer()).putByte(reply.hasRead() ? 1 : 0);
        out.putVarint(reply.version()).putVarint(reply.epoch()).putVarint(reply.knownMillis());
      }
      case Message.Poll poll -> out.putByte(POLL).putVarint(poll.peer());
      case Message.Serving _ -> out.putByte(SERVING);
      case Message.NotServing copies -> {
        out.putByte(NOT_SERVING).putVarint(copies.peers().size());
        copies.peers().forEach(out::putVarint);
      }
      case Message.LinkPoll _ -> out.putByte(LINK_POLL);
      case Message.LinkWorks _ -> out.putByte(LINK_WORKS);
    }
    return out.toArray();
  }

  /**
   * @throws MalformedException if the frame is not a message
   */
  public static Message decode(byte[] frame) {
    var in = new ByteReader(frame);
    long query = in.getLong();
    long attempt = in.getLong();
    in.skip(LoadNote.BYTES);
    return switch (in.getByte()) {
      case WORK ->
          new Message.Work(
              query,
              attempt,
              in.getLong(),
              in.getBytes(),
              Fields.criticalPath(in),
              in.getInt(),
              in.getBytes());
      case TABLE_CALLS ->
          new Message.TableCalls(
              query,
              attempt,
              in.getLong(),
              in.getBytes(),
              Fields.criticalPath(in),
              in.getInt(),
              in.getInt(1) == 1,
              in.getBytes(),
              in.getLong(),
              in.getLong(),
              in.getBytes());
      case VISIT -> Visit.readFrom(query, attempt, in);
      case VISIT_REPLY -> VisitReply.readFrom(query, attempt, in);
      case ENDED_QUERIES -> new EndedQueries(EndedQueries.read(in));
      case RELEASE ->
          new Message.Release(query, attempt, in.getLong(), in.getInt(MAX_LEVEL), in.getInt());
      case BUNDLE ->
          new Message.Bundle(
              query,
              attempt,
              in.getBytes(),
              Fields.criticalPath(in),
              in.getInt(),
              in.getInt(1) == 1,
              sealedBatches(in),
              letters(in));
      case PATH_REPLIES -> new Message.PathReplies(query, attempt, in.getLong(), letters(in));
      case MAPPING -> new Message.Mapping(in.getBytes());
      case BRIEFING ->
          new Message.VersionPins(
              query, attempt, in.getBytes(), in.getInt(), PeerCodec.versions(in));
      case REPORT -> decodeReport(query, attempt, in);
      case NOTICE -> NoticeCodec.read(query, attempt, in);
      case CHECK -> new Message.Check(query, attempt);
      case RENEW -> new Message.Renew(query, attempt);
      case FINISH -> new Message.Finish(query, attempt);
      case FINISH_ATTEMPT -> new Message.Finish(query, attempt, /* mayRetry= */ true);
      case HOLD ->
          new Message.Hold(
              query, in.getInt(), in.getName(), in.getInt(), Fields.list(in, in::getInt));
      case RECALL -> new Message.Recall(query, in.getInt());
      case RECALLED ->
          new Message.Recalled(
              query,
              in.getInt(),
              in.getInt(1) == 1,
              in.getVarint(),
              in.getVarint(),
              in.getVarint());
      case POLL -> new Message.Poll(query, attempt, in.getInt());
      case NOT_SERVING -> new Message.NotServing(query, attempt, Fields.list(in, in::getInt));
      case LINK_POLL -> new Message.LinkPoll(query, attempt);
      case LINK_WORKS -> new Message.LinkWorks(query, attempt);
      case SERVING -> new Message.Serving(query, attempt);
      default -> throw new MalformedException("unknown kind of message");
    };
  }

  private void encodeReport(Message.Report report, boolean mayCompress) {
    out.putByte(REPORT).putLong(report.site()).putVarint(report.sequence());
    Fields.put(report.criticalPath(), out);
    out.putVarint(report.consumed().length);
    for (long id : report.consumed()) {
      out.putLong(id);
    }
    int entries = 0;
    for (Message.Produced sent : report.produced()) {
      entries += sent.peerCount();
    }
    out.putVarint(entries);
    for (Message.Produced sent : report.produced()) {
      for (int i = 0; i < sent.peerCount(); i++) {
        out.putVarint(sent.id() - report.site())
            .putVarint(sent.node())
            .putVarint(sent.level())
            .putVarint(sent.peerAt(i));
      }
    }
    out.putVarint(report.waiting().length);
    for (int level : report.waiting()) {
      out.putVarint(level);
    }
    PeerCodec.encodePeerWork(report.peers(), out);
    PeerCodec.encodeFailures(report.failures(), out);
    out.putVarint(report.messages()).putVarint(report.bytes()).putBytes(report.batch());
    encodeSealedBatches(report.sealedBatches());
    encodePathNotes(report.paths());
    out.putVarint(report.visited().size());
    for (Message.Visited each : report.visited()) {
      boolean compresses = mayCompress && report.visited().size() == 1;
      out.putLong(each.addressDigest()).putLong(each.tag());
      out.putRow(
          compresses ? compressor.compress(each.entries(), /* mayPad= */ false) : each.entries());
    }
    if (report.paths().lossMillis() != LossAges.NEVER) {
      out.putVarint(report.paths().lossMillis()); // It is rare, so most reports end without it.
    }
  }

  /** A message for several peers is listed once for each of them, in a row. */
  private static List<Message.Produced> produced(ByteReader in, long site) {
    List<Message.Produced> entries =
        Fields.list(
            in,
            () ->
                new Message.Produced(
                    site + in.getVarint(), in.getInt(MAX_NODE), in.getInt(MAX_LEVEL), in.getInt()));
    if (entries.size() < 2) {
      return entries;
    }
    List<Message.Produced> messages = new ArrayList<>(entries.size());
    for (int from = 0, to; from < entries.size(); from = to) {
      Message.Produced first = entries.get(from);
      to = from + 1;
      while (to < entries.size()
          && entries.get(to).id() == first.id()
          && entries.get(to).node() == first.node()
          && entries.get(to).level() == first.level()) {
        to++;
      }
      if (to == from + 1) {
        messages.add(first);
      } else {
        List<Integer> peers =
            entries.subList(from, to).stream().map(Message.Produced::peer).toList();
        messages.add(Message.Produced.of(first.id(), first.node(), first.level(), peers));
      }
    }
    return messages;
  }

  private void encodePathNotes(Message.PathNotes notes) {
    encodeLetters(notes.checks());
    encodeLetters(notes.replies());
    PeerCodec.encodeCheckedVersions(notes.versions(), out);
    out.putVarint(notes.reliedOn().size());
    notes.reliedOn().forEach(out::putVarint);
  }

  private static Message.PathNotes pathNotes(ByteReader in) {
    return new Message.PathNotes(
        letters(in), letters(in), PeerCodec.checkedVersions(in), Fields.list(in, in::getInt));
  }

  private void encodeLetters(List<Message.Letter> letters) {
    out.putVarint(letters.size());
    letters.forEach(letter -> out.putVarint(letter.node()).putBytes(letter.bytes()));
  }

  private static List<Message.Letter> letters(ByteReader in) {
    return Fields.list(in, () -> new Message.Letter(in.getInt(MAX_NODE), in.getBytes()));
  }

  private void encodeSealedBatches(List<Message.SealedBatch> sealedBatches) {
    out.putVarint(sealedBatches.size());
    for (Message.SealedBatch sealedBatch : sealedBatches) {
      out.putVarint(sealedBatch.node()).putLong(sealedBatch.id()).putBytes(sealedBatch.sealed());
    }
  }

  private static Message.Report decodeReport(long query, long attempt, ByteReader in) {
    long site = in.getLong();
    int sequence = in.getInt();
    CriticalPath criticalPath = Fields.criticalPath(in);
    var consumed = new long[in.getCount()];
    for (int i = 0; i < consumed.length; i++) {
      consumed[i] = in.getLong();
    }
    List<Message.Produced> produced = produced(in, site);
    var waiting = new int[in.getCount()];
    for (int i = 0; i < waiting.length; i++) {
      waiting[i] = in.getInt(MAX_LEVEL);
    }
    List<Message.PeerWork> peers = PeerCodec.peerWork(in);
    List<Message.Failure> failures = PeerCodec.failures(in);
    long messages = in.getVarint();
    long bytes = in.getVarint();
    byte[] batch = in.getBytes();
    List<Message.SealedBatch> sealedBatches = sealedBatches(in);
    Message.PathNotes paths = pathNotes(in);
    List<Message.Visited> visited = visited(in);
    return new Message.Report(
        query,
        attempt,
        site,
        sequence,
        criticalPath,
        consumed,
        produced,
        waiting,
        peers,
        failures,
        messages,
        bytes,
        batch,
        sealedBatches,
        in.remaining() > 0 ? paths.withLoss(in.getInt()) : paths,
        visited,
        List.of());
  }

  private static List<Message.Visited> visited(ByteReader in) {
    List<Message.Visited> views =
        Fields.list(
            in, () -> new Message.Visited(in.getLong(), in.getLong(), in.getRow(new Row())));
    if (views.size() != 1) {
      return views.isEmpty() ? views : views.stream().map(Message.Visited::copy).toList();
    }
    Message.Visited only = views.getFirst();
    Row entries = only.entries();
    if (CompressedEntries.isCompressed(entries)) {
      return List.of(
          new Message.Visited(only.addressDigest(), only.tag(), CompressedEntries.expand(entries)));
    }
    // Entries that are most of their frame stay in it.
    return 2L * entries.length() > entries.bytes().length ? views : List.of(only.copy());
  }

  private static List<Message.SealedBatch> sealedBatches(ByteReader in) {
    return Fields.list(
        in, () -> new Message.SealedBatch(in.getInt(MAX_NODE), in.getLong(), in.getBytes()));
  }
}
