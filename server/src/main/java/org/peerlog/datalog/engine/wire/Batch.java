package org.peerlog.datalog.engine.wire;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Row;

/**
 * A receiver of the entries that one peer has for another. {@link BatchWriter} is one, and {@link
 * BatchReader} feeds one.
 */
public interface Batch {
  /** The first wire version that has {@link #vouched}. */
  int FIRST_WITH_VOUCHED = 18;

  /** The first wire version that has {@link #failed}. */
  int FIRST_WITH_FAILED = 20;

  /** One binding of a call from one peer to another. Its answers will carry the tag. */
  void call(CallHeader header, int caller, int callee, long tag, Row binding);

  void answer(long inbox, long tag, Row answer);

  /**
   * An answer that has been through a continuation. It is a kind of its own, so that no row which a
   * peer merely passes on can be taken for that peer's word.
   *
   * @param digest the {@link CallHeader#addressDigest} of the call whose continuation was run
   */
  void continued(long inbox, long tag, long digest, Row answer);

  /** Every answer tagged {@code child} also belongs to {@code parent}. */
  void edge(long inbox, long parent, long child);

  /** Every answer with this tag is in this batch. */
  void complete(long inbox, long tag);

  /** The answers with this tag rest on a call that failed, so some may never come. */
  void failed(long inbox, long tag);

  /**
   * To a call's return address: the call has reached a link, and this is its ticket and its path.
   */
  void hint(CallHeader header, long tag, Row hint);

  /**
   * From a call's return address: the call leads to this link, which is to be evaluated for it.
   *
   * @param proof that of the link's ticket
   */
  void start(CallHeader header, long tag, SubgoalId link, long proof);

  /**
   * One binding of a call that is to be answered whole, by {@link #consulted}.
   *
   * @param site the id of the one that asks
   * @param number that site's for the call
   * @param goal as {@link org.peerlog.datalog.plan.Goal#writeTo} writes it
   */
  void consult(long site, int number, Row goal, int caller, int callee, Row binding);

  /**
   * @param answers all of them, as a run of rows; null if the call is declined
   */
  void consulted(long site, int number, @Nullable Row answers);

  /** From the origin, before a call: its key is no guess, and is not to be charged. */
  default void vouched(int caller, int callee, Row key) {}

  /** Between two sites, and for neither's tables. */
  void inquiry(Inquiry inquiry);
}
