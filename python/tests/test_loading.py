from datetime import date, datetime
from decimal import Decimal
from enum import Enum

import pandas
import peerlog
import pytest


def test_a_sync_replaces_rows_and_a_dry_run_does_not(acme, tmp_path):
    (tmp_path / "standard.csv").write_text("name\nNADCAP\n")
    first = acme.sync(tmp_path / "standard.csv")
    frames = {"standard": pandas.DataFrame({"name": ['AS9120, "B"']})}
    assert acme.sync(frames, dry_run=True).version == first.version
    report = acme.sync(frames)
    assert (report.version, report.added, report.removed) == (first.version + 1, 1, 1)
    assert acme.query("?- standard(S).").rows == [('AS9120, "B"',)]
    assert acme.query("?- standard(S).", as_of={"acme": first.version}).rows == [("NADCAP",)]


def test_frames_that_were_read_sync_with_no_change(acme):
    frames = {
        "bom": acme.query("?- bom(Assembly, Part, Supplier, Quantity).").to_pandas(),
        "certificate": acme.query("?- certificate(Part, Standard, Expires, Issued).").to_pandas(),
    }
    report = acme.sync(frames)
    assert (report.added, report.removed, report.relations["bom"]["rows"]) == (0, 0, len(frames["bom"]))


def test_floats_and_blanks_mean_what_they_show(acme):
    bom = pandas.DataFrame(
        {"assembly": "K-7731", "part": [417.0], "supplier": "smelt", "quantity": 1e-7, "note": False}
    )
    certificate = pandas.DataFrame(
        {"part": ["K-7731"], "standard": "EN 9100", "expires": date(2099, 1, 2), "issued": pandas.NaT}
    )
    added = acme.load({"bom": bom, "certificate": certificate}, dry_run=True).relations
    assert added["bom"]["sample_added"] == [["K-7731", "417", "smelt", Decimal("0.0000001")]]
    assert added["certificate"]["sample_added"][0][2:] == [{"date": "2099-01-02"}, {"date": "0001-01-01"}]


def test_a_frame_accounts_for_its_columns_and_may_hold_line_breaks(acme, tmp_path):
    frames = {"standard": pandas.DataFrame({"name": ["X"], "Notes": "two\nlines", "lapsed": True})}
    with pytest.raises(peerlog.RefusedError, match=r'lapsed is neither read nor ignored.*"True"') as refusal:
        acme.load(frames, dry_run=True)
    (tmp_path / "erp.conf").write_text(str(refusal.value).splitlines()[-1])
    assert acme.load(frames, mapping=tmp_path / "erp.conf", dry_run=True).added == 1
    assert acme.load({"standard": frames["standard"].drop(columns="lapsed")}, dry_run=True).added == 1


def test_a_mapping_file_and_its_tables_are_sent_along(acme, tmp_path):
    (tmp_path / "bom.csv").write_text("assembly;Teil;supplier;quantity\nK-7731;ZINC;100;2,5\n")
    (tmp_path / "vendors.csv").write_text("vendor,supplier\n100,smelt\n")
    (tmp_path / "erp.conf").write_text("bom.columns.part = Teil, vendors.file = vendors.csv")
    report = acme.load(
        [tmp_path / "bom.csv"], mapping=tmp_path / "erp.conf", tables=[tmp_path / "vendors.csv"], dry_run=True
    )
    assert report.relations["bom"]["sample_added"] == [["K-7731", "ZINC", "smelt", Decimal("2.5")]]


def test_a_manifest_refuses_a_file_that_was_cut_short(acme, tmp_path):
    (tmp_path / "standard.csv").write_text("name\nX\n")
    (tmp_path / "list.csv").write_text("file,rows\nstandard.csv,2\n")
    (tmp_path / "erp.conf").write_text("manifest = list.csv")
    with pytest.raises(peerlog.RefusedError, match="it has 1 row, but line 2 of the manifest"):
        acme.sync(tmp_path.glob("*.csv"), mapping=tmp_path / "erp.conf")


def test_a_bad_row_is_named_and_changes_nothing(acme):
    before = acme.query("?- part(_).").versions
    frames = {"standard": pandas.DataFrame({"name": ["X"]}), "outside": pandas.DataFrame({"supplier": ["A", "smelt"]})}
    with pytest.raises(peerlog.RefusedError, match=r"(?s)outside.csv, line 3: .*smelt.*skip_checks=\['outside'\]"):
        acme.sync(frames)
    assert acme.query("?- part(_).").versions == before
    assert acme.load(frames, skip_checks=["outside", "names"], dry_run=True).added == 3


def test_a_frame_keeps_its_values_and_its_index_under_any_mapping(acme, tmp_path):
    (tmp_path / "erp.conf").write_text('encoding = windows-1252, separator = ";", numbers = "1.234,5"')
    bom = pandas.DataFrame({"assembly": "K-7731", "part": ["GEHÄUSE", "B"], "supplier": "acme"})
    for quantities in [1.125, "1.125,5"], pandas.Series([1.125, 1125.5], dtype="float32"):
        frames = {"bom": bom.assign(quantity=quantities).set_index("quantity")}
        report = acme.load(frames, mapping=tmp_path / "erp.conf", dry_run=True)
        added = {row[1]: row[3] for row in report.relations["bom"]["sample_added"]}
        assert added == {"GEHÄUSE": Decimal("1.125"), "B": Decimal("1125.5")}


def test_an_enum_is_its_value_and_a_time_is_whole_in_a_text(acme):
    class Standard(str, Enum):  # noqa: UP042
        AEROSPACE = "AS9120"

    times = [datetime(2026, 3, 2, 16, 40), datetime(2026, 3, 3)]
    for names, saved in [([Standard.AEROSPACE], ["AS9120"]), (times, ["2026-03-02 16:40:00", "2026-03-03 00:00:00"])]:
        frame = pandas.DataFrame({"name": pandas.Series(names, dtype=object)})
        added = acme.load({"standard": frame}, dry_run=True).relations["standard"]["sample_added"]
        assert sorted(name for (name,) in added) == saved


def test_a_time_is_cut_where_a_day_is_read(acme):
    frame = pandas.DataFrame({"part": ["K-7731"], "standard": "EN 9100", "expires": datetime(2099, 1, 2, 16, 40)})
    added = acme.load({"certificate": frame}, dry_run=True).relations["certificate"]["sample_added"]
    assert added[0][2] == {"date": "2099-01-02"}
