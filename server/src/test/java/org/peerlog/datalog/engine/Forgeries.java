package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchReader;
import org.peerlog.datalog.engine.wire.BatchWriter;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Inquiry;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;

/** Takes honest messages apart, and makes well-formed ones that no honest node would send. */
public final class Forgeries {
  private final MemoryAccount memory = new MemoryBudget(1L << 60).open(new Asker(0, "liar"));
  private final CallHeaders headers = new CallHeaders(memory);

  /** One entry of a batch. */
  public record Call(CallHeader header, int caller, int callee, long tag, Row row) {
    public ReturnAddress address() {
      return header.address();
    }

    /** The best guess of a member that was not given the tag: all but its random half. */
    public long guessedTag() {
      return tag & 0xFFFF_FFFFL;
    }

    /** Answers as if this call's continuation had been run. */
    public void answerContinued(Batch batch, Row answer) {
      batch.continued(address().continuationInbox(), tag, header.addressDigest(), answer);
    }
  }

  /** A call that is to be answered whole. */
  public record Consult(long site, int number, Row goal, int caller, int callee) {}

  public List<Call> callsIn(byte[] batch) {
    List<Call> calls = new ArrayList<>();
    read(batch, calls::add, _ -> {});
    return calls;
  }

  public List<Consult> consultsIn(byte[] batch) {
    List<Consult> consults = new ArrayList<>();
    read(batch, _ -> {}, consults::add);
    return consults;
  }

  private void read(byte[] batch, Consumer<Call> calls, Consumer<Consult> consults) {
    replay(
        batch,
        new Batch() {
          @Override
          public void call(CallHeader header, int caller, int callee, long tag, Row binding) {
            calls.accept(new Call(header, caller, callee, tag, binding.copy()));
          }

          @Override
          public void answer(long inbox, long tag, Row answer) {}

          @Override
          public void continued(long inbox, long tag, long digest, Row answer) {}

          @Override
          public void edge(long inbox, long parent, long child) {}

          @Override
          public void complete(long inbox, long tag) {}

          @Override
          public void failed(long inbox, long tag) {}

          @Override
          public void hint(CallHeader header, long tag, Row path) {}

          @Override
          public void start(CallHeader header, long tag, SubgoalId link, long proof) {}

          @Override
          public void inquiry(Inquiry inquiry) {}

          @Override
          public void consult(
              long site, int number, Row goal, int caller, int callee, Row binding) {
            consults.accept(new Consult(site, number, goal.copy(), caller, callee));
          }

          @Override
          public void consulted(long site, int number, @Nullable Row answers) {}
        });
  }

  public void replay(byte[] batch, Batch receiver) {
    BatchReader.read(batch, headers, receiver);
  }

  public byte[] batch(Consumer<Batch> entries) {
    var writer = new BatchWriter(memory);
    entries.accept(writer);
    return writer.finish();
  }

  public CallHeader header(CallHeader.Kind kind, Goal goal, ReturnAddress address) {
    return headers.of(kind, goal, address);
  }

  /** That call's header, as another kind and with another continuation. */
  public CallHeader header(Call call, CallHeader.Kind kind, Continuation next) {
    ReturnAddress to = call.address();
    return headers.of(
        kind,
        call.header.goal(),
        new ReturnAddress(
            to.node(),
            to.peer(),
            to.inbox(),
            to.negated(),
            to.traced(),
            to.awaits(),
            next,
            to.walk()));
  }

  /** An offer that its callee must decline, and so pass on to that call's continuation's inbox. */
  public CallHeader echo(Call call, int width) {
    ReturnAddress to = call.address();
    Continuation next = requireNonNull(to.continuation());
    var goal = new Goal("no_such_relation", next.goal().adornment(), next.goal().evidence());
    var declined = new Continuation(goal, false, false, width, next.binding(), next.peerColumn());
    return headers.of(
        CallHeader.Kind.OFFER,
        goal,
        new ReturnAddress(
            to.node(), to.peer(), to.continuationInbox(), to.negated(), false, false, declined));
  }

  public static Continuation negationOf(Continuation next) {
    return new Continuation(
        next.goal(), !next.negated(), false, next.width(), next.binding(), next.peerColumn());
  }

  public static Terms on(Date today, byte[] honest) {
    Terms terms = Terms.decode(honest);
    return new Terms(
        terms.nonce(),
        terms.route(),
        terms.token(),
        terms.allowedMillis(),
        today,
        terms.pins(),
        terms.asWritten(),
        terms.mayRelay());
  }

  /** A report that is being put together, for the attempt of an honest message. */
  public static final class Report {
    public final List<Long> consumed = new ArrayList<>();
    public final List<Message.Produced> produced = new ArrayList<>();
    public final List<Message.PeerWork> peers = new ArrayList<>();
    public final List<Message.Failure> failures = new ArrayList<>();
    public final List<Message.SealedBatch> sealedBatches = new ArrayList<>();
    public final List<Message.Visited> visited = new ArrayList<>();
    public int[] waiting = {};
    public byte[] batch = {};
    public Message.PathNotes paths = Message.PathNotes.NONE;

    public static Report copyOf(Message.Report honest) {
      var copy = new Report();
      Arrays.stream(honest.consumed()).forEach(copy.consumed::add);
      copy.produced.addAll(honest.produced());
      copy.peers.addAll(honest.peers());
      copy.failures.addAll(honest.failures());
      copy.sealedBatches.addAll(honest.sealedBatches());
      copy.visited.addAll(honest.visited());
      copy.waiting = honest.waiting();
      copy.batch = honest.batch();
      copy.paths = honest.paths();
      return copy;
    }

    public Message.Report build(Message like, long site, int sequence) {
      return new Message.Report(
          like.query(),
          like.attempt(),
          site,
          sequence,
          CriticalPath.START,
          consumed.stream().mapToLong(Long::longValue).toArray(),
          produced,
          waiting,
          peers,
          failures,
          0,
          0,
          batch,
          sealedBatches,
          paths,
          visited,
          List.of());
    }
  }
}
