/**
 * Uploads of any size, each of which is one version or changes nothing. Start at {@link
 * org.peerlog.http.load.LoadRoutes}, which reads one into a {@code Load}.
 *
 * <p>The checks judge the rows that a load would add against the facts that it would leave. Names
 * are alike if they differ only in case, accents, spaces, punctuation, leading zeros or look-alike
 * letters. They refuse:
 *
 * <ul>
 *   <li>{@code names}: A name that is blank, has a control character, or starts or ends with a
 *       space or an invisible character. It matches nothing.
 *   <li>{@code names}: A name such as {@code 4.71203E+12}, {@code 3-Oct} or {@code #N/A}. A
 *       spreadsheet has damaged it.
 *   <li>{@code quantities}: Two equal lines of a bill, without {@code repeated}. They would count
 *       once.
 *   <li>{@code quantities}: Two quantities for one part in one assembly, if the file has ignored
 *       columns and no {@code repeated}. One may replace the other. With no such columns, both
 *       count.
 *   <li>{@code quantities}: In {@code load}, a line that differs from a stored one only in its
 *       quantity. Both would count.
 *   <li>{@code quantities}: A line whose part has another unit, or none, in another line. The part
 *       would have no total.
 *   <li>{@code assemblies}: A new or changed bill whose assembly is neither listed in {@code part}
 *       or {@code product} nor used in another's line. The assembly that was meant would pass
 *       without those lines.
 *   <li>{@code assemblies}: A new bill whose assembly is in {@code part} but not in {@code
 *       product}, goes into nothing, and is like a part that is used, unless each has a zero that
 *       the other lacks. The reason is the same.
 *   <li>{@code assemblies}: A line inside a part that you buy from a member, or a new purchase of a
 *       part for which you have a bill. Audits ask the member, and never read those lines.
 *   <li>{@code revocations}: A revocation whose part is unknown, or is certified only to other
 *       standards. It ends nothing.
 *   <li>{@code revocations}: A certificate that spells a revoked part or its standard another way.
 *       It would escape the revocation.
 *   <li>{@code revocations}: A further certificate with no {@code issued}, for a part and standard
 *       that have a revocation. The revocation would end it too.
 *   <li>{@code outside}: A member in {@code outside}, however it is spelt. Audits would not ask it.
 * </ul>
 *
 * <p>A member's first files may come in any order. No audit passes until it lists parts, so bills
 * that came earlier are checked when the first parts come.
 *
 * <p>In {@code POST /load}, a relation is left with its stored rows, less those that a section
 * covers or removes, plus the rows of its {@code add} and {@code replace} sections, whatever their
 * order. Whatever replaces lines of {@code bom} replaces their units too.
 */
package org.peerlog.http.load;
