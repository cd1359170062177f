"""No clause is accepted and then ignored: every field of a syntax tree is read, to use it or to refuse it.

The converter must read each field of PostgreSQL's raw tree, and the rest of the SQL layer each field of ours.
clang-query resolves the member accesses, so equal names in different structs are told apart.
"""

import pathlib
import re
import subprocess

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2] / "src"
PARSER_DIRECTORY = SOURCE_DIRECTORY / "sql/parser"
POSTGRESQL_INCLUDE_DIRECTORY = pathlib.Path("/usr/include/postgresql/15/server")

# The grammar never sets these: they belong to PostgreSQL's later stages.
RAW_FIELDS_WITHOUT_SYNTAX = """
    AlterSeqStmt.for_identity AlterTableCmd.recurse CaseExpr.casecollid CaseExpr.casetype
    CoalesceExpr.coalescecollid CoalesceExpr.coalescetype ColumnDef.collOid ColumnDef.cooked_default
    ColumnDef.generated ColumnDef.identity ColumnDef.identitySequence ColumnDef.inhcount
    ColumnDef.is_from_type ColumnDef.is_local ColumnDef.is_not_null ColumnDef.storage
    CommonTableExpr.ctecolcollations CommonTableExpr.ctecolnames CommonTableExpr.ctecoltypes
    CommonTableExpr.ctecoltypmods CommonTableExpr.cterecursive CommonTableExpr.cterefcount
    Constraint.cooked_expr Constraint.old_conpfeqop Constraint.old_pktable_oid
    Constraint.reset_default_tblspc CreateSeqStmt.for_identity CreateSeqStmt.ownerId CreateStmt.constraints
    IndexElem.indexcolname IndexStmt.deferrable IndexStmt.excludeOpNames IndexStmt.idxcomment
    IndexStmt.indexOid IndexStmt.initdeferred IndexStmt.isconstraint IndexStmt.oldCreateSubid
    IndexStmt.oldFirstRelfilenodeSubid IndexStmt.oldNode IndexStmt.primary IndexStmt.reset_default_tblspc
    IndexStmt.transformed IntoClause.viewQuery JoinExpr.rtindex MinMaxExpr.inputcollid
    MinMaxExpr.minmaxcollid MinMaxExpr.minmaxtype NamedArgExpr.argnumber NullTest.argisrow RowExpr.colnames
    RowExpr.row_typeid SetToDefault.collation SetToDefault.typeId SetToDefault.typeMod SubLink.subLinkId
    TableLikeClause.relationOid TypeName.typeOid TypeName.typemod VacuumRelation.oid
    CallStmt.funcexpr CallStmt.outargs
"""
# These only qualify a clause that is refused, or repeat what another field says.
REDUNDANT_RAW_FIELDS = """
    A_Const.bsval Constraint.initially_valid
    CopyStmt.is_program CreateTableAsStmt.is_select_into DefElem.defaction
    FuncCall.funcformat GroupingSet.content RangeFunction.is_rowsfrom RenameStmt.behavior
    SelectStmt.groupDistinct TransactionStmt.gid
    CreateTrigStmt.constrrel CreateTrigStmt.deferrable CreateTrigStmt.initdeferred ObjectWithArgs.objargs
"""
# Storage hints, and what cannot matter without inheritance and with only one role that owns and grants.
RAW_FIELDS_WITHOUT_EFFECT = """
    AlterTableCmd.num ColumnDef.compression Constraint.is_no_inherit RangeVar.inh
    DropOwnedStmt.behavior GrantRoleStmt.behavior GrantStmt.behavior
"""


def query_fields(matcher: str, sources: list[pathlib.Path], directory: pathlib.Path) -> list[set[str]]:
    """Returns the declared and the accessed fields that satisfy `matcher`, as Struct.field."""
    unit = directory / "unit.cc"
    unit.write_text("".join(f'#include "{source}"\n' for source in sources))
    field = f'fieldDecl({matcher}, unless(isImplicit())).bind("field")'
    commands = ["set bind-root false", f"match {field}", f"match memberExpr(member({field}))"]
    output = subprocess.run(
        ["clang-query-16", *(f"-c={command}" for command in commands), unit, "--", "-std=c++20", "-w",
         "-ferror-limit=0", f"-I{SOURCE_DIRECTORY}", f"-I{POSTGRESQL_INCLUDE_DIRECTORY}"],
        capture_output=True, text=True, check=False,
    ).stdout
    declared, accessed, _ = re.split(r"^\d+ match(?:es)?\.$", output, flags=re.MULTILINE)
    pattern = re.compile(r'^(\S+):(\d+):\d+: note: "field" binds here', re.MULTILINE)
    return [
        {get_field_name(pathlib.Path(path), int(line)) for path, line in set(pattern.findall(section))}
        for section in (declared, accessed)
    ]


def get_field_name(header: pathlib.Path, line_number: int) -> str:
    lines = header.read_text().splitlines()[:line_number]
    struct_name = re.findall(r"^(?:typedef )?(?:struct|union) (\w+)", "\n".join(lines), re.MULTILINE)[-1]
    return struct_name + "." + re.findall(r"(\w+)\s*(?:[;={[]|$)", lines[-1])[0]


def find_unread_fields(header_pattern: str, sources: list[pathlib.Path], directory: pathlib.Path) -> set[str]:
    matcher = f'isExpansionInFileMatching("{header_pattern}")'
    declared, accessed = query_fields(matcher, sources, directory)
    assert len(accessed) > 200, "clang-query did not parse the sources"
    # A kind of node that nothing reads is refused as a whole.
    handled_structs = {field.split(".")[0] for field in accessed}
    unread = {field for field in declared - accessed if field.split(".")[0] in handled_structs}
    return {field for field in unread if not field.endswith(".location")}


def test_converter_reads_every_field_of_the_raw_tree(tmp_path: pathlib.Path) -> None:
    sources = [*sorted(PARSER_DIRECTORY.glob("convert_*.cc")), PARSER_DIRECTORY / "parser.cc"]
    unread = find_unread_fields("nodes/(parse|prim)nodes", sources, tmp_path)
    expected = (RAW_FIELDS_WITHOUT_SYNTAX + REDUNDANT_RAW_FIELDS + RAW_FIELDS_WITHOUT_EFFECT).split()
    assert {field for field in unread if not field.endswith((".type", ".xpr"))} - set(expected) == set()


def test_sql_layer_reads_every_field_of_the_syntax_tree(tmp_path: pathlib.Path) -> None:
    sources = [
        source
        for source in sorted((SOURCE_DIRECTORY / "sql").rglob("*.cc"))
        if source.parent != PARSER_DIRECTORY
        and not source.stem.endswith(("_test", "_benchmark", "syntax_walker"))
        and "ast::" in source.read_text()
    ]
    # PREPARE works from the query's text, which the plan cache needs anyway.
    expected = {"PrepareStatement.statement", "ListenStatement.channel"}
    assert find_unread_fields("sql/parser/ast_", sources, tmp_path) - expected == set()
