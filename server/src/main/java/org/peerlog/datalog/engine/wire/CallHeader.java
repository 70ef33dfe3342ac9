package org.peerlog.datalog.engine.wire;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * All that the bindings of one call have in common. A site has one object for each distinct header,
 * made by its {@link CallHeaders}, so headers are compared by identity.
 */
public final class CallHeader {
  public enum Kind {
    /** The caller's own call: the return address is one of its tables. */
    CALL,
    /** A tail call, which passes on somebody else's return address. */
    FORWARD,
    /**
     * The rows are not bindings but answers, on their way to the return address. The callee is
     * offered the chance to run that address's continuation, whose goal this header has.
     */
    OFFER,
    /**
     * Each row is both: it is offered, and without its last column, which names the callee, it is
     * the binding of a tail call to this header's goal.
     */
    OFFER_AND_FORWARD
  }

  private final int number;
  private final Kind kind;
  private final Goal goal;
  private final ReturnAddress address;
  private final int addressNumber;
  private final int level;
  private final int rowWidth;
  private final boolean canCarryOffers;
  private long addressDigest;
  final Row encodedAddress;
  final Row encodedGoal;

  // The headers that were last derived from this one.
  @Nullable CallHeader forward;
  @Nullable CallHeader offer;
  @Nullable CallHeader offerAndForward;

  CallHeader(
      int number,
      Kind kind,
      Goal goal,
      ReturnAddress address,
      int addressNumber,
      Row encodedAddress,
      Row encodedGoal) {
    this.number = number;
    this.kind = kind;
    this.level = address.level();
    this.goal = goal;
    this.address = address;
    this.addressNumber = addressNumber;
    this.encodedAddress = encodedAddress;
    this.encodedGoal = encodedGoal;
    int given = goal.adornment().given();
    this.canCarryOffers =
        address.continuation() instanceof Continuation continuation
            && !address.traced()
            && continuation.width() == given + 1
            && continuation.peerColumn() == given;
    this.rowWidth =
        (kind == Kind.OFFER || kind == Kind.OFFER_AND_FORWARD) && address.continuation() != null
            ? address.continuation().width()
            : given;
  }

  /** Unique at this site. */
  public int number() {
    return number;
  }

  public Kind kind() {
    return kind;
  }

  public Goal goal() {
    return goal;
  }

  public ReturnAddress address() {
    return address;
  }

  /** That of its address. */
  public int level() {
    return level;
  }

  /** The same for all of this site's headers with an equal address. */
  public int addressNumber() {
    return addressNumber;
  }

  /**
   * Goes with an answer that has been through the continuation. The origin so learns whether the
   * peer ran the continuation that the origin wrote, or one that was altered on the way.
   */
  public long addressDigest() {
    if (addressDigest == 0) {
      addressDigest = Digests.of(new ByteWriter(encodedAddress.length()).putRaw(encodedAddress));
    }
    return addressDigest;
  }

  /** Whether this call's arguments, if they are an answer too, would be offered to its callee. */
  public boolean canCarryOffers() {
    return canCarryOffers;
  }

  int rowWidth() {
    return rowWidth;
  }
}
