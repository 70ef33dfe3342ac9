package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.csv.Feed;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Input;

/** Files that have two readings, and ordinary ones that are much like them. A tilde ends a line. */
class DoubtfulLinesTest {
  private static final Program RULES = Program.parse(StandardRules.text());
  private static final Value ACME = Value.of("acme");

  private final Feed feed =
      new Feed(RULES, ACME, Set.of(ACME), Date.of(LocalDate.of(2027, 1, 4)), true);
  private final Path folder;
  private int rows;

  DoubtfulLinesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bom | columns.level = level | closed on a later one | level,part,name,supplier,quantity~0,A,"big,,~1,P,2",acme,1
          bom | columns.level = level | closed on a later one | level,part,name,supplier,quantity~0,A,,,~1,P,"big,acme,1~0,B,2",,
          bom | skip.Type = T | closed on a later one | Type,assembly,part,name,supplier,quantity~T,A,,"see~L,A,P,2",acme,1
          product | '' | closed on a later one | id,name,note~A,"big~B,2"
          product | '' | looks like a row | DOOR ASSY~id~WING ASSY~FLAP ASSY
          product | '' | looks like a row | DOOR~~id~~WING~~
          product | '' | looks like a row | DOOR,~id,name~WING,left~FLAP,right
          revoked | '' | looks like a row | NUT,AS9100,4/5/2025,~part,standard,day,note~WIRE,AS9100,2025-01-01,
          bom | '' | looks like a row | AFT,P,acme,~BILL~DOOR,Q,acme,1
          certificate | skip.Status = Withdrawn | does not list | CERT,Status~A,ROW,Suspended (audit)
          certificate | skip.Remark = Withdrawn | does not list | CERT,Remark~A,ROW,Valid~B,ROW,Frozen
          bom | skip.Type = N | does not list | BILL,Type~A,P,acme,1,0
          bom | columns.level = level, numbers = "1.234,5" | for that many | level;part;supplier;quantity~0;A;;1.000~1;P;acme;4.000
          certificate | dates = "d.M.yyyy" | east of UTC | CERT~A,AS9100,2090-04-29T22:00:00Z
          certificate | skip.Status = Withdrawn | does not list | CERT,Status~A,ROW,Suspended pending audit
          bom | '' | closed on a later one | BILL,"Name~A,P,acme,1,2"~A,Q,acme,1,q
          product | '' | closed on a later one | id, name~A, "big~B, 2"
          product | '' | looks like a row | AFT CARGO DOOR~id~WING
          product | '' | looks like a row | AFT CARGO DOOR~MAIN WING BOX~id
          product | '' | looks like a row | Tail,~id,name~Wing,right~Flap,upper
          product | '' | closed on a later one | id,name,note~DOOR,door,"new~HATCH,hatch 24"
          product | '' | closed on a later one | id,name,note~DOOR,"Big door~HATCH,hatch 24",x
          product | '' | closed on a later one | No,id,name,note~1,DOOR,door,"new~2,HATCH,hatch 24"
          product | '' | closed on a later one | No,id,name,note~1,DOOR,door,"new~,HATCH,hatch"
          product | '' | closed on a later one | No,id,name~1,DOOR,"Big door~2, HATCH, hatch 24"
          product | '' | closed on a later one | id,name~DOOR,"Big door~AFT DOOR, door 24"
          product | '' | closed on a later one | id,name,note~AFT DOOR,door,"new~HATCH,hatch 24"
          product | '' | closed on a later one | id,name,note~Main door,"Big door~Aft door,door 24",x
          bom | '' | closed on a later one | assembly,part,Name,supplier,quantity~A, P, "big~A, Q, 2", acme, 1
          product | '' | closed on a later one | "id,name~HATCH,24"~~id,name~DOOR,door
          product | '' | multiline = true | id,name~DOOR,"Cargo door~Steel, painted"
          product | '' | multiline = true | No,id,name~1,DOOR,"CARGO DOOR~STEEL, PAINTED"
          product | '' | multiline = true | id,name~DOOR,"CARGO DOOR~STAINLESS STEEL, PAINTED"
          product | '' | closed on a later one | name,id,note~"Big door, DOOR~hatch", HATCH,x
          product | '' | closed on a later one | id,name,"note~HATCH, hatch"~DOOR,door,x
          bom | '' | closed on a later one | BILL,Name~A,P,acme,1,"big~aft door, pin, acme, 1, pin"
          revoked | '' | closed on a later one | part,standard,day,note~A,AS9100,2025-01-01,"see~aft door, AS9100, 2025-01-01, it"
          bom | '' | closed on a later one | "All bills~BILL,Name~A,P,acme,1,2"~BILL,Name~A,Q,acme,1,q
          product | '' | closed on a later one | Products,"new~id,name~HATCH,24"~~id,name~DOOR,door
          part | '' | closed on a later one | "Parts~id~PIPE 2"~id~DOOR
          bom | '' | closed on a later one | BILL,Name~A,P,acme,1,"big~A, Q, acme, AR, pin 2"
          product | '' | closed on a later one | id,name~DOOR,"Big door~AFT DOOR, rear"
          product | '' | closed on a later one | id,name~DOOR,"Big door~PIPE 2"
          part | '' | looks like a row | AFT DOOR~id~MAIN WING
          """)
  void aFileWithTwoReadingsIsRefused(String relation, String keys, String cause, String text)
      throws IOException {
    assertThat(read(relation, keys, text)).isFalse();
    assertThat(feed.mistakes().first().toString()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          raw | '' | 1 | part,Name~A, "A" grade
          bom | ignore = [Parent, Type, Source] | 1 | BILL,Parent,Type,Source~A,P,acme,1,Assembly,Part,Supplier
          bom | columns.level = level, ignore = Assembly | 1 | level,part,supplier,quantity,Assembly~0,A,,,Yes~1,P,acme,4,No
          bom | columns.level = level | 1 | level,part,supplier,quantity~0,A,,0001~1,P,acme,0004
          bom | columns.level = level | 1 | level,part,supplier,quantity~0,A,,1.000~1,P,acme,4.000
          product | '' | 2 | Products~~id~DOOR~WING
          product | '' | 2 | Exported on 9 January~ID~K-7731~K-7732
          product | skip.id = Products | 2 | Products~id~DOOR~WING
          part | '' | 1 | Parts list~id~DOOR
          bom | '' | 1 | Company:,Acme,Printed:,2026-01-05~~BILL~A,P,acme,1
          bom | '' | 1 | Acme, Inc., all bills~BILL~DOOR,P,acme,1
          bom | '' | 1 | "Assembly~report"~~BILL~DOOR,P,acme,1
          revoked | '' | 0 | Revocations, 5 January~part,standard,day
          certificate | '' | 1 | Register,,~CERT~A,ROW
          certificate | dates = yyyy-MM-dd | 1 | CERT~A,AS9100,2090-04-29T22:00:00Z
          raw | '' | 1 | part,Name~A,Suspended ceiling clip
          outside | multiline = true, ignore = Address | 1 | supplier,Address~Tapeco,"1 Main St~Springfield, IL"
          part | multiline = true, ignore = "Item name" | 1 | id,"Item~name"~A,Bolt
          part | '' | 1 | Report:,Item master~Date:,2027-01-05~id,Name~A,Bolt
          part | '' | 2 | Exported on 5 January~id~PIN~WING
          certificate | only.SPERR = N, skip.SPERR = Y | 1 | CERT,SPERR~A,ROW,Y~B,ROW,N
          certificate | '' | 3 | CERT,Remarks~A,ROW,OK~B,ROW,copy on file~C,ROW,
          certificate | '' | 1 | CERT,Remarks~A,ROW,Replaces expired certificate 4411
          certificate | 'only { "Code (2 = suspended)" = [1] }' | 1 | CERT,Code (2 = suspended)~A,ROW,1~B,ROW,2
          certificate | '' | 1 | CERT,Description,Remarks~A,ROW,Suspended clip,Renewal pending
          product | multiline = true | 1 | id,name~DOOR,"Cargo door~Steel, painted"
          product | multiline = true | 1 | "Acme Ltd~1 Main St, Springfield"~~id~DOOR
          product | multiline = true | 1 | id,name,note~DOOR,"Cargo door, left~Steel",x
          product | multiline = true | 1 | name,id~"Cargo door~Steel",DOOR
          product | multiline = true | 1 | id,name~DOOR,"CARGO DOOR~STAINLESS STEEL, PAINTED"
          product | multiline = true, ignore = No | 1 | No,id,name~1,DOOR,"CARGO DOOR~STEEL, PAINTED"
          bom | multiline = true | 1 | BILL,Name~A,P,acme,1,"BOLT~M6, ZINC"
          bom | multiline = true | 1 | Name,BILL~"Bolt M6x1,5~steel",A,P,acme,1
          product | '' | 1 | Parts list~id~DOOR
          product | '' | 2 | Exported on 5 January~id~DOOR~WING
          product | '' | 0 | Exported on 5 January~id
          product | ignore = Plant | 2 | Exported on 5 January~id,Plant~DOOR,Wichita~WING,Wichita
          certificate | ignore = Country | 3 | CERT,Country~A,ROW,NO~B,ROW,SI~C,ROW,DE
          bom | multiline = true | 1 | assembly,part,Name,supplier,quantity~A,P,"Bolt~steel, zinc, plated",acme,1
          """)
  void anOrdinaryFileGivesItsRows(String relation, String keys, int count, String text)
      throws IOException {
    assertThat(read(relation, keys, text)).as("%s", feed.mistakes().first()).isTrue();
    assertThat(rows).isEqualTo(count);
  }

  @Test
  void aFinalControlZEndsTheFile() throws IOException {
    assertThat(read("bom", "", "BILL~A,P,acme,1~\32")).isTrue();
    assertThat(read("bom", "", "BILL~A,P,acme,1\32")).isTrue();
    assertThat(rows).isEqualTo(2);
    assertThat(read("bom", "", "BILL~A,P,acme,1~\32~A,Q,acme,1~")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          certificate | '' | CERT,Holds~A,ROW,Yes~B,ROW,Yes (renewed)~C,ROW,No
          certificate | '' | CERT,Approval~A,ROW,Approved~B,ROW,No
          certificate | '' | CERT,Certified~A,ROW,No
          certificate | '' | CERT,Termination date~A,ROW,2025-01-01
          certificate | '' | CERT,Expired~A,ROW,Yes
          certificate | '' | CERT,Certificate Issue Date~A,ROW,2027-01-05
          certificate | '' | CERT,Valid since~A,ROW,2027-01-05
          certificate | '' | CERT,Holds~A,ROW,Y~B,ROW,N~C,ROW,NA~D,ROW,P
          certificate | '' | CERT,Blocked~A,ROW,X~B,ROW,X
          certificate | '' | CERT,Blocked~A,ROW,1
          certificate | '' | CERT,SPERR~A,ROW,X
          certificate | '' | CERT,Freigabe~A,ROW,Nein
          certificate | '' | CERT,Not valid~A,ROW,X
          certificate | '' | CERT,Rescinded on~A,ROW,2025-01-01
          certificate | '' | CERT,Widerrufen am~A,ROW,2025-01-01
          certificate | '' | CERT,dateRejected~A,ROW,2025-01-01
          certificate | '' | CERT,Under revision~A,ROW,Y~B,ROW,N~C,ROW,P
          certificate | '' | CERT,Result~A,ROW,OK~B,ROW,NOK~C,ROW,
          certificate | '' | CERT,Ausgestellt am~A,ROW,2027-01-05
          bom | '' | BILL,Effectivity~A,P,acme,1,001-050
          certificate | '' | CERT,Withdrawn (do not use)~A,ROW,X
          certificate | '' | CERT,Suspended for non-conformance~A,ROW,Yes
          certificate | '' | CERT,Active (N = expired)~A,ROW,N
          certificate | '' | CERT,Valid (not expired)~A,ROW,No
          certificate | '' | CERT,Not revoked~A,ROW,No
          certificate | '' | CERT,Planned start date~A,ROW,2027-01-05
          certificate | '' | CERT,Plant valid from~A,ROW,2027-01-05
          certificate | '' | CERT,Plant (in scope)~A,ROW,Y~B,ROW,N
          certificate | '' | CERT,Date of termination~A,ROW,2025-01-01
          certificate | '' | CERT,Ended on~A,ROW,2025-01-01
          raw | '' | part,Rejected on~A,2025-01-01
          certificate | '' | CERT,Issue Date UTC~A,ROW,12/25/2098
          certificate | '' | CERT,Valid to~A,ROW,2027-02-01
          certificate | '' | CERT,Cancelled / not renewed~A,ROW,X
          certificate | '' | CERT,Not revoked~A,ROW,X~B,ROW,
          certificate | '' | CERT,Not blocked~A,ROW,X~B,ROW,
          certificate | '' | CERT,Status (0 = blocked)~A,ROW,0
          certificate | '' | CERT,Plant effective date~A,ROW,2027-02-08
          certificate | '' | CERT,Planned issue date~A,ROW,2027-02-08
          certificate | '' | CERT,Inspection certificate issued~A,ROW,2027-02-08
          certificate | '' | CERT,Renewal effective from~A,ROW,2027-02-08
          certificate | '' | CERT,Ausgestellt am~A,ROW,20270208
          certificate | '' | CERT,Revision (current)~A,ROW,X~B,ROW,
          certificate | '' | CERT,ITAR~A,ROW,Suspended
          certificate | '' | CERT,ITAR hold~A,ROW,Yes
          certificate | '' | CERT,Blocked stock~A,ROW,X
          raw | '' | part,Blocked stock~A,X
          certificate | '' | CERT,Status (0 = valid)~A,ROW,1
          certificate | '' | CERT,Current status (1 = Blocked)~A,ROW,1
          raw | '' | part,Date (withdrawn)~A,2025-01-01
          certificate | '' | CERT,Ablaufdatum~A,ROW,3.1.2027
          certificate | '' | CERT,ActualEndDate~A,ROW,4/5/2027
          certificate | '' | CERT,Date (expiry)~A,ROW,2026-01-01
          bom | '' | BILL,Alt. vendor no~A,P,acme,1,4711
          certificate | '' | CERT,Closed on~A,ROW,2026-01-01
          bom | '' | BILL,Supplier (2nd source)~A,P,acme,1,Birch
          bom | '' | BILL,Supplier B~A,P,acme,1,Birch
          bom | '' | BILL,VendorAlternate~A,P,acme,1,Birch
          bom | '' | BILL,2. Lieferant~A,P,acme,1,Birch
          bom | '' | BILL,Substitute~A,P,acme,1,Q
          bom | '' | BILL,Alternate part~A,P,acme,1,Q
          bom | columns.supplier = LIFNR1 | assembly,part,LIFNR1,quantity,LIFNR2~A,P,acme,1,Birch
          certificate | '' | CERT,Date (surrendered)~A,ROW,2026-01-01
          """)
  void aColumnThatMayMatterIsRefused(String relation, String keys, String text) throws IOException {
    assertThat(read(relation, keys, text)).isFalse();
    assertThat(feed.mistakes().first().toString()).contains("is neither read nor ignored");
  }

  private boolean read(String relation, String keys, String text) throws IOException {
    String lines =
        text.replace("~", "\n")
            .replace("BILL", "assembly,part,supplier,quantity")
            .replace("CERT", "part,standard,expires")
            .replace("ROW", "AS9100,2099-01-01");
    var file = new Input(relation + ".csv", Files.writeString(folder.resolve("rows"), lines));
    var mapping =
        new Input(
            "erp.conf",
            Files.writeString(folder.resolve("mapping"), "%s { %s }".formatted(relation, keys)));
    return feed.read(
        new FeedFiles(List.of(file), null, mapping, _ -> null), (_, _, _) -> (_, _) -> rows++);
  }
}
