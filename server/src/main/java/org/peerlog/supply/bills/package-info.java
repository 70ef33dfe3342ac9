/**
 * Works out what an import of bills of materials changes in a peer's facts. It runs at the primary,
 * since a loader's token may not read them. It reads a snapshot, and writes to a load's staging.
 * Start at {@link org.peerlog.supply.bills.ImportPlan}.
 *
 * <p>docs/importing.md says what an import replaces. {@link org.peerlog.supply.bills.Provenance}
 * says which sources gave each row. Each of these refusals is overridden only by the option before
 * it:
 *
 * <ul>
 *   <li>{@code --skip-check incomplete}: The document calls a bill incomplete. A composition that
 *       names nothing, or something that is not in the document, counts against every bill in it.
 *       Or a component with contents links to a {@code bom} of its own, and has no bill from
 *       elsewhere.
 *   <li>{@code --force}: A bill would lose a line that another document or a file gave, or a
 *       component's line would get another unit. The documents then take that bill over from the
 *       files.
 *   <li>{@code --force}: The document calls a part incomplete that another source calls raw.
 *   <li>{@code --force}: A product that the documents do not describe would change: a component of
 *       it gets another bill, is first listed, enters or leaves {@code raw}, or is one of your
 *       numbers that is now also bought from a non-member.
 *   <li>{@code --force}: The document says that its product is empty, and the product has a bill.
 *   <li>{@code --force}: The document is older than its product's last.
 *   <li>{@code --allow-removals}: A product would be left with far fewer lines.
 *   <li>{@code --skip-check assemblies}: The product is new, and looks like one that has a bill:
 *       {@code Door}, {@code DOOR rev B}, {@code DOOR@B} or {@code doors/DOOR} beside {@code DOOR}.
 *       An audit of {@code DOOR} would still be of the old bill. So it is with a new component that
 *       has no contents.
 *   <li>{@code --skip-check assemblies}: You make a number that you also buy from a non-member, so
 *       what is in that one would be left out. Or a new part of yours would get the bill of one
 *       that you bought.
 *   <li>{@code --skip-check excluded}: A component that the document excludes would stay in the
 *       product, through a bill that the document does not give.
 *   <li>{@code --skip-check makers}: A component names no maker, and only a member's part leads to
 *       it, or you buy that number. Or its supplier is blank or {@code NOASSERTION}, here or in an
 *       earlier document, and it could pass.
 *   <li>{@code --skip-check names}: A name is damaged: it ends in an invisible character, say, or a
 *       spreadsheet has rounded it.
 * </ul>
 *
 * <p>These are ambiguous, and are always refused, here or by the command:
 *
 * <ul>
 *   <li>The product's maker is not you. Or it names none, and {@code metadata.supplier} or its
 *       {@code publisher} is another company, or another member wrote the document.
 *   <li>Two components get one number, in one file or in two, and they have different bills or
 *       groups, or one is inside the other. The message names both.
 *   <li>A part would get, or change, the bill of another maker's or version's part with that
 *       number.
 *   <li>A {@code bom-ref}, a JSON key or an XML element is repeated, a component has two
 *       quantities, or a company has no name.
 *   <li>A field that the format does not define stands where it could be a misspelling of one that
 *       is read. XML extensions in other namespaces are ignored.
 * </ul>
 */
package org.peerlog.supply.bills;
