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
import org.peerlog.KnownBug;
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
          certificate | '' | Holds is | CERT,Holds~A,ROW,Yes~B,ROW,Yes (renewed)~C,ROW,No
          certificate | '' | Approval is "No" | CERT,Approval~A,ROW,Approved~B,ROW,No
          certificate | '' | Certified is "No" | CERT,Certified~A,ROW,No
          certificate | skip.Status = Withdrawn | Status is | CERT,Status~A,ROW,Suspended (audit)
          certificate | skip.Remark = Withdrawn | Remark is | CERT,Remark~A,ROW,Valid~B,ROW,Frozen
          bom | skip.Type = N | with every other value | BILL,Type~A,P,acme,1,0
          bom | columns.level = level, numbers = "1.234,5" | for that many | level;part;supplier;quantity~0;A;;1.000~1;P;acme;4.000
          certificate | dates = "d.M.yyyy" | east of UTC | CERT~A,AS9100,2090-04-29T22:00:00Z
          certificate | '' | Remarks is | CERT,Remarks~A,ROW,Temporarily suspended
          certificate | skip.Status = Withdrawn | Status is | CERT,Status~A,ROW,Suspended pending audit
          certificate | '' | Termination date is | CERT,Termination date~A,ROW,2025-01-01
          certificate | '' | Expired is | CERT,Expired~A,ROW,Yes
          certificate | '' | may not be valid today | CERT,Certificate Issue Date~A,ROW,2027-01-05
          certificate | '' | may not be valid today | CERT,Valid since~A,ROW,2027-01-05
          certificate | '' | Holds is | CERT,Holds~A,ROW,Y~B,ROW,N~C,ROW,NA~D,ROW,P
          bom | '' | closed on a later one | BILL,"Name~A,P,acme,1,2"~A,Q,acme,1,q
          product | '' | closed on a later one | id, name~A, "big~B, 2"
          product | '' | looks like a row | AFT CARGO DOOR~id~WING
          product | '' | looks like a row | AFT CARGO DOOR~MAIN WING BOX~id
          product | '' | looks like a row | Tail,~id,name~Wing,right~Flap,upper
          certificate | '' | Blocked is | CERT,Blocked~A,ROW,X~B,ROW,X
          certificate | '' | Blocked is | CERT,Blocked~A,ROW,1
          certificate | '' | SPERR is | CERT,SPERR~A,ROW,X
          certificate | '' | Freigabe is | CERT,Freigabe~A,ROW,Nein
          certificate | '' | Not valid is | CERT,Not valid~A,ROW,X
          certificate | '' | Rescinded on is | CERT,Rescinded on~A,ROW,2025-01-01
          certificate | '' | Widerrufen am is | CERT,Widerrufen am~A,ROW,2025-01-01
          certificate | '' | dateRejected is | CERT,dateRejected~A,ROW,2025-01-01
          certificate | '' | Remarks is | CERT,Remarks~A,ROW,Approval was suspended in May
          certificate | '' | Under revision is | CERT,Under revision~A,ROW,Y~B,ROW,N~C,ROW,P
          certificate | '' | Result is | CERT,Result~A,ROW,OK~B,ROW,NOK~C,ROW,
          certificate | '' | may not be valid today | CERT,Ausgestellt am~A,ROW,2027-01-05
          bom | '' | may not be valid today | BILL,Effectivity~A,P,acme,1,001-050
          certificate | '' | is "X" | CERT,Withdrawn (do not use)~A,ROW,X
          certificate | '' | is "Yes" | CERT,Suspended for non-conformance~A,ROW,Yes
          certificate | '' | is "N" | CERT,Active (N = expired)~A,ROW,N
          certificate | '' | is "No" | CERT,Valid (not expired)~A,ROW,No
          certificate | '' | is "No" | CERT,Not revoked~A,ROW,No
          certificate | '' | may not be valid today | CERT,Planned start date~A,ROW,2027-01-05
          certificate | '' | may not be valid today | CERT,Plant valid from~A,ROW,2027-01-05
          raw | '' | Notes is | part,Notes~A,OK~B,bad~C,bad
          certificate | '' | is "N" | CERT,Plant (in scope)~A,ROW,Y~B,ROW,N
          product | '' | closed on a later one | id,name,note~DOOR,door,"new~HATCH,hatch 24"
          product | '' | closed on a later one | id,name,note~DOOR,"Big door~HATCH,hatch 24",x
          certificate | '' | Date of termination is | CERT,Date of termination~A,ROW,2025-01-01
          certificate | '' | Ended on is | CERT,Ended on~A,ROW,2025-01-01
          certificate | '' | Remarks is | CERT,Remarks~A,ROW,Cancelled at client request
          raw | '' | Rejected on is | part,Rejected on~A,2025-01-01
          certificate | '' | may not be valid today | CERT,Issue Date UTC~A,ROW,12/25/2098
          certificate | '' | may end before its last day | CERT,Valid to~A,ROW,2027-02-01
          product | '' | closed on a later one | No,id,name,note~1,DOOR,door,"new~2,HATCH,hatch 24"
          product | '' | closed on a later one | No,id,name,note~1,DOOR,door,"new~,HATCH,hatch"
          product | '' | closed on a later one | No,id,name~1,DOOR,"Big door~2, HATCH, hatch 24"
          product | '' | closed on a later one | id,name~DOOR,"Big door~AFT DOOR, door 24"
          product | '' | closed on a later one | id,name,note~AFT DOOR,door,"new~HATCH,hatch 24"
          product | '' | closed on a later one | id,name,note~Main door,"Big door~Aft door,door 24",x
          certificate | '' | is "X" | CERT,Cancelled / not renewed~A,ROW,X
          certificate | '' | Not revoked is | CERT,Not revoked~A,ROW,X~B,ROW,
          certificate | '' | Not blocked is | CERT,Not blocked~A,ROW,X~B,ROW,
          certificate | '' | is "0" | CERT,Status (0 = blocked)~A,ROW,0
          certificate | '' | may not be valid today | CERT,Plant effective date~A,ROW,2027-02-08
          certificate | '' | may not be valid today | CERT,Planned issue date~A,ROW,2027-02-08
          certificate | '' | may not be valid today | CERT,Inspection certificate issued~A,ROW,2027-02-08
          certificate | '' | may not be valid today | CERT,Renewal effective from~A,ROW,2027-02-08
          certificate | '' | may not be valid today | CERT,Ausgestellt am~A,ROW,20270208
          certificate | '' | Remarks is | CERT,Remarks~A,ROW,OK~B,ROW,NOK~C,ROW,
          certificate | '' | (current) is | CERT,Revision (current)~A,ROW,X~B,ROW,
          certificate | '' | ITAR is | CERT,ITAR~A,ROW,Suspended
          certificate | '' | ITAR hold is | CERT,ITAR hold~A,ROW,Yes
          certificate | '' | Blocked stock is | CERT,Blocked stock~A,ROW,X
          raw | '' | Blocked stock is | part,Blocked stock~A,X
          certificate | '' | is "1" | CERT,Status (0 = valid)~A,ROW,1
          certificate | '' | is "1" | CERT,Current status (1 = Blocked)~A,ROW,1
          raw | '' | (withdrawn) is | part,Date (withdrawn)~A,2025-01-01
          certificate | '' | end before its last day | CERT,Ablaufdatum~A,ROW,3.1.2027
          certificate | '' | end before its last day | CERT,ActualEndDate~A,ROW,4/5/2027
          certificate | '' | end before its last day | CERT,Date (expiry)~A,ROW,2026-01-01
          bom | '' | second source | BILL,Alt. vendor no~A,P,acme,1,4711
          certificate | '' | end before its last day | CERT,Closed on~A,ROW,2026-01-01
          bom | '' | second source | BILL,Supplier (2nd source)~A,P,acme,1,Birch
          bom | '' | second source | BILL,Supplier B~A,P,acme,1,Birch
          bom | '' | second source | BILL,VendorAlternate~A,P,acme,1,Birch
          bom | '' | second source | BILL,2. Lieferant~A,P,acme,1,Birch
          bom | '' | second source | BILL,Substitute~A,P,acme,1,Q
          bom | '' | closed on a later one | assembly,part,Name,supplier,quantity~A, P, "big~A, Q, 2", acme, 1
          product | '' | closed on a later one | "id,name~HATCH,24"~~id,name~DOOR,door
          bom | '' | second source | BILL,Alternate part~A,P,acme,1,Q
          bom | columns.supplier = LIFNR1 | second source | assembly,part,LIFNR1,quantity,LIFNR2~A,P,acme,1,Birch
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
          raw | '' | 3 | part,Revision~A,0~B,1~C,2
          raw | '' | 3 | part,Plant~A,1~B,~C,2
          raw | '' | 1 | part,Name~A, "A" grade
          bom | '' | 1 | BILL,Parent,Type,Source~A,P,acme,1,Assembly,Part,Supplier
          bom | columns.level = level, ignore = Assembly | 1 | level,part,supplier,quantity,Assembly~0,A,,,Yes~1,P,acme,4,No
          bom | columns.level = level | 1 | level,part,supplier,quantity~0,A,,0001~1,P,acme,0004
          bom | columns.level = level | 1 | level,part,supplier,quantity~0,A,,1.000~1,P,acme,4.000
          product | '' | 2 | Products~id~DOOR~WING
          product | '' | 1 | Parts list~id~DOOR
          bom | '' | 1 | Company:,Acme,Printed:,2026-01-05~~BILL~A,P,acme,1
          bom | '' | 1 | Acme, Inc., all bills~BILL~DOOR,P,acme,1
          revoked | '' | 0 | Revocations, 5 January~part,standard,day
          certificate | dates = yyyy-MM-dd | 1 | CERT~A,AS9100,2090-04-29T22:00:00Z
          certificate | '' | 1 | CERT,From,Valid since,Reissue date~A,ROW,Skycert,2027-01-04,2028-01-01
          raw | '' | 1 | part,Name,Termination~A,Suspended ceiling clip,solder
          outside | '' | 1 | supplier,Address~Tapeco,"1 Main St~Springfield, IL"
          part | '' | 1 | id,"Item~name"~A,Bolt
          part | '' | 1 | Report:,Item master~Date:,2027-01-05~id,Name~A,Bolt
          product | '' | 2 | Exported on 5 January~id~DOOR~WING
          product | '' | 0 | Exported on 5 January~id
          part | '' | 2 | Exported on 5 January~id~PIN~WING
          certificate | '' | 3 | CERT,Country,Rev.,Plant~A,ROW,NO,N,1~B,ROW,SI,Y,0~C,ROW,DE,A,1
          certificate | '' | 1 | CERT,Valid,Is approved,Blocked,Copies~A,ROW,X,Yes,No,1
          certificate | skip.SPERR = Y | 1 | CERT,SPERR~A,ROW,Y~B,ROW,N
          certificate | '' | 3 | CERT,Remarks~A,ROW,OK~B,ROW,copy on file~C,ROW,
          certificate | '' | 1 | CERT,Next audit,Review due,Printed~A,ROW,2028-01-01,2028-01-01,2027-01-04
          certificate | '' | 1 | CERT,issued,Wiedervorlage~A,ROW,2026-01-01,2028-01-01
          bom | '' | 1 | BILL,Effectivity~A,P,acme,1,ALL
          certificate | '' | 1 | CERT,Item,Certification end~A,ROW,Double-ended stud,2099-01-01
          product | '' | 2 | Exported on 5 January~id,Plant~DOOR,Wichita~WING,Wichita
          product | multiline = true | 1 | id,name~DOOR,"Cargo door~Steel, painted"
          product | '' | 1 | id,name,note~DOOR,"Cargo door, left~Steel",x
          certificate | '' | 1 | CERT,Active (N = expired),Date (withdrawn),Status (valid/suspended)~A,ROW,Y,,Valid
          certificate | 'only { "Code (2 = suspended)" = [1] }' | 1 | CERT,Code (2 = suspended)~A,ROW,1~B,ROW,2
          certificate | '' | 1 | CERT,Previous expiry date,Audit end,Sent to,End user,Expiry~A,ROW,2026-01-01,2026-01-01,2026-01-01,Keelworks,2099-01-01
          bom | '' | 1 | BILL,Supplier name,Supplier 2,Second source,Description 2,Alternative BOM~A,P,acme,1,Acme Ltd,,No,zinc,01
          certificate | '' | 1 | CERT,Date of determination~A,ROW,2026-01-01
          bom | '' | 1 | BILL,Supplier address 2,Supplier code,Part name~A,P,acme,1,Unit 4,4711,pin
          product | '' | 1 | name,id~"Cargo door~Steel",DOOR
          product | '' | 1 | "Acme Ltd~1 Main St, Springfield"~~id~DOOR
          bom | '' | 1 | BILL,Name~A,P,acme,1,"BOLT~M6, ZINC"
          bom | '' | 1 | assembly,part,Name,supplier,quantity~A,P,"Bolt~steel, zinc, plated",acme,1
          bom | '' | 1 | Name,BILL~"Bolt M6x1,5~steel",A,P,acme,1
          certificate | '' | 1 | CERT,Description,Remarks~A,ROW,Suspended clip,Renewal pending
          certificate | '' | 1 | CERT,Order,Valid to~A,ROW,20450101,2099-01-01
          raw | '' | 1 | part,Blocked stock,Purchased~A,12,X
          product | multiline = true | 1 | No,id,name~1,DOOR,"CARGO DOOR~STEEL, PAINTED"
          product | multiline = true | 1 | id,name~DOOR,"CARGO DOOR~STAINLESS STEEL, PAINTED"
          certificate | '' | 2 | CERT,ITAR,Copy on file,Safety critical~A,ROW,No,Yes,N~B,ROW,No,Yes,Y
          certificate | '' | 1 | CERT,Material text,PARTNAME,Item~A,ROW,Locked nut,Open-ended spacer,Wire-locked nut
          certificate | '' | 1 | CERT,Last audit ended,Rejected lots~A,ROW,2026-01-01,3
          raw | '' | 2 | part,Blocked stock,Rejected qty~A,1,1~B,0,
          certificate | '' | 1 | CERT,Suspended for non-conformance~A,ROW,No
          certificate | '' | 1 | CERT,Certification valid to,Certification cycle end~A,ROW,2099-01-01,2099-01-01
          certificate | '' | 1 | CERT,Target closure,Warning date,Notify on~A,ROW,2028-01-01,2028-01-01,2028-01-01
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

  @Test
  @KnownBug(id = "B1728", cause = "any remark that mentions an end is refused")
  void aRemarkOnAnEarlierCertificateIsIgnored() throws IOException {
    assertThat(read("certificate", "", "CERT,Remarks~A,ROW,Replaces expired certificate 4411"))
        .isTrue();
  }

  @Test
  void strayQuotesSwallowNoProductWhoseRowReadsAsProse() throws IOException {
    assertThat(read("product", "", "id,name~DOOR,\"Big door~AFT DOOR, rear\"")).isFalse();
  }

  @Test
  @KnownBug(id = "B1731", cause = "the title stands where sorting would put a product")
  void aTitleMayStandAboveSortedProducts() throws IOException {
    assertThat(read("product", "", "Exported on 9 January~ID~K-7731~K-7732")).isTrue();
  }

  @Test
  @KnownBug(id = "B1874", cause = "the line is no row by itself, and is spaced like prose")
  void strayQuotesSwallowNoLineWithABadQuantity() throws IOException {
    assertThat(read("bom", "", "BILL,Name~A,P,acme,1,\"big~A, Q, acme, AR, pin 2\"")).isFalse();
  }

  @Test
  @KnownBug(id = "B1875", cause = "the column's name has no word that the reader knows")
  void aDayOfSurrenderIsNotIgnored() throws IOException {
    assertThat(read("certificate", "", "CERT,Date (surrendered)~A,ROW,2026-01-01")).isFalse();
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
