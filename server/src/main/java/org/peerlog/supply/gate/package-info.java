/**
 * Judges a change to a peer's facts or rules before it is saved. A {@code Merge} adds what follows
 * from the stored facts, and {@link org.peerlog.supply.gate.SlipGate} judges the result.
 *
 * <p>The gate's checks compare the peer as it is with the peer as the write would leave it, and ask
 * its own rules about both. Names are alike if they differ only in case, accents, spaces,
 * punctuation, leading zeros or look-alike letters. They refuse:
 *
 * <ul>
 *   <li>{@code names}: A name that is blank, has a control character, or starts or ends with a
 *       space or an invisible character. It matches nothing.
 *   <li>{@code names}: A name such as {@code 4.71203E+12}, {@code 3-Oct} or {@code #N/A}. A
 *       spreadsheet has damaged it.
 *   <li>{@code quantities}: Two equal lines of a bill, without {@code repeated}. They would count
 *       once.
 *   <li>{@code quantities}: A second quantity for one part in one assembly. Both would count.
 *   <li>{@code quantities}: A line whose part has another unit, or none, in another line. The part
 *       would have no total.
 *   <li>{@code assemblies}: A new or changed bill whose assembly is neither listed in {@code part}
 *       or {@code product} nor used in another's line. The assembly that was meant would pass
 *       without those lines.
 *   <li>{@code assemblies}: A bill that is in no {@code product}, goes into nothing, and is like a
 *       part in use, unless each has a zero that the other lacks. The reason is the same.
 *   <li>{@code assemblies}: A line inside a part that you buy from a member, or a new purchase of a
 *       part for which you have a bill. Audits ask the member, and never read those lines.
 *   <li>{@code revocations}: A new revocation that ends nothing, by its part, standard or day, or
 *       because a member makes the part.
 *   <li>{@code revocations}: A certificate that escapes a revocation, by another spelling of the
 *       part or the standard, or by a rule that does not heed it.
 *   <li>{@code revocations}: A further certificate with no {@code issued}, for a part and standard
 *       that have a revocation. The revocation would end it too.
 *   <li>{@code revocations}: A certificate that a mapping leaves out, if its part would still pass.
 *   <li>{@code outside}: A member in {@code outside}, however it is spelt. Audits would not ask it.
 * </ul>
 *
 * <p>{@code WithdrawalCheck} keeps a revocation from being dropped or lifted by any series of
 * writes. Only {@code allow_withdrawals} lets that pass.
 *
 * <p>A member's first files may come in any order. No audit passes until it lists parts, so bills
 * that came earlier are checked when the first parts come.
 *
 * <p>In {@code POST /load}, a relation is left with its stored rows, less those that a section
 * covers or removes, plus the rows of its {@code add} and {@code replace} sections, whatever their
 * order. A section that replaces lines of {@code bom} replaces their units too.
 */
package org.peerlog.supply.gate;
