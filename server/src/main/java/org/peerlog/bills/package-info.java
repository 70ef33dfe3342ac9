/**
 * Works out what an import of bills of materials changes in a peer's facts. It runs at the primary,
 * since a loader's token may not read them. Depends on the store's snapshots, and does no other
 * I/O. Start at {@link org.peerlog.bills.ImportPlan}.
 *
 * <p>docs/importing.md says what an import replaces. The private table {@code imported} says which
 * products' documents gave each line. Each of these refusals is overridden only by the option
 * before it:
 *
 * <ul>
 *   <li>{@code --skip-check incomplete}: The document calls a bill incomplete. A composition that
 *       names nothing, or something that is not in the document, counts against every bill in it.
 *   <li>{@code --force}: A component's bill would lose a line that another document or a file gave.
 *       A forced import also takes over the lines that it gives and that have no recorded document.
 *   <li>{@code --force}: A product that the documents do not describe would change: a component of
 *       it gets another bill, becomes raw, or is one of your numbers that is now also bought from a
 *       non-member.
 *   <li>{@code --force}: The document says that its product is empty, and the product has a bill.
 *   <li>{@code --skip-check assemblies}: The product is new, and looks like one that has a bill:
 *       {@code Door}, {@code DOOR rev B}, {@code DOOR@B} or {@code doors/DOOR} beside {@code DOOR}.
 *       An audit of {@code DOOR} would still be of the old bill.
 *   <li>{@code --skip-check excluded}: A component that the document excludes would stay in the
 *       product, through a bill that the document does not give.
 *   <li>{@code --skip-check makers}: A component names no maker, and only a member's part leads to
 *       it.
 *   <li>{@code --skip-check names}: A name is damaged: it ends in an invisible character, say, or a
 *       spreadsheet has rounded it.
 * </ul>
 *
 * <p>These are ambiguous, and are always refused, here or by the command:
 *
 * <ul>
 *   <li>The product's maker is not you. Or it names none, and {@code metadata.supplier}, {@code
 *       metadata.manufacturer} or its {@code publisher} name only others.
 *   <li>Two components get one number, in one file or in two, and they have different bills or
 *       groups, or one is inside the other. The message names both.
 *   <li>A part would get, or change, the bill of another maker's or version's part with that
 *       number. If you make a number that you also buy from a non-member, the bill is yours, and
 *       the non-member's is left out.
 *   <li>A {@code bom-ref}, a JSON key or an XML element is repeated, a component has two
 *       quantities, or a company has no name.
 *   <li>A field that the format does not define stands where it could be a misspelling of one that
 *       is read. XML extensions in other namespaces are ignored.
 * </ul>
 */
package org.peerlog.bills;
