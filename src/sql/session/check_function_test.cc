// Damages tables through the engine, below the layer that maintains indexes and constraints.
#include "sql/session/testing/sql_fixture.h"
#include "transaction/testing/test_session.h"

namespace tusker::sql {
namespace {

using transaction::Transaction;

class CheckFunctionTest : public SqlFixture {
 protected:
  CheckFunctionTest() {
    Execute(
        "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2);"
        "CREATE TABLE t (id int PRIMARY KEY, code text NOT NULL UNIQUE, parent int REFERENCES parent,"
        "  rank int CHECK (rank < 9) UNIQUE DEFERRABLE, twice int GENERATED ALWAYS AS (id * 2) STORED);"
        "CREATE INDEX partial ON t (upper(code)) INCLUDE (rank) WHERE parent = 2;"
        "INSERT INTO t VALUES (1, 'a', 1, 1), (2, 'b', 2, 2), (3, 'c', NULL, NULL), (4, 'd', 1, NULL)");
  }

  // Replaces the row of the relation's first entry, or erases the entry if `columns` is empty.
  void DamageFirstEntry(const std::string& relation, std::initializer_list<std::string_view> columns = {}) {
    const Oid oid = std::stoi(Query("SELECT '" + relation + "'::regclass::oid"));
    const auto catalog = database_.GetDatabase().GetCatalog().GetSnapshot();
    const Index* index = catalog->FindIndex(oid).index;
    const transaction::TreeId tree = index != nullptr ? index->tree_id : catalog->FindTable(oid)->tree_id;
    transaction::TestSession session(database_.GetEngine().GetEngine());
    const std::string key = session.Scan(tree).front().first;
    session.Run([&](Transaction& transaction) {
      if (columns.size() == 0) return transaction.Erase(tree, key);
      transaction.Put(tree, key, transaction::RowView(transaction::MakeTestRow(columns)));
    });
    session.Commit();
    database_.GetEngine().GetEngine().WaitForPurge();
  }

  std::string Check() { return Query("SELECT * FROM tusker_check('t') ORDER BY 1, 2"); }
};

TEST_F(CheckFunctionTest, SoundTableHasNoProblem) {
  EXPECT_EQ(Check(), "");
  Execute(
      "BEGIN; DELETE FROM t WHERE id = 2; CREATE INDEX ON t (twice); ALTER TABLE t ADD CHECK (id < 0) NOT "
      "VALID");
  EXPECT_EQ(Check(), "");
}

TEST_F(CheckFunctionTest, RefusesOtherRelations) {
  EXPECT_EQ(Query("SELECT tusker_check('partial')"), "ERROR 42809");
  EXPECT_EQ(Query("SELECT tusker_check('pg_class')"), "ERROR 42809");
  EXPECT_EQ(Query("SELECT tusker_check(999999)"), "ERROR 42P01");
}

TEST_F(CheckFunctionTest, FindsMissingEntriesAndParents) {
  DamageFirstEntry("partial");
  DamageFirstEntry("parent");
  EXPECT_EQ(Check(),
            "partial|row has no index entry|1|Key (id)=(2)\n"
            "t_parent_fkey|referenced row is missing|2|Key (id)=(1)");
}

TEST_F(CheckFunctionTest, FindsEntriesOfMissingRow) {
  DamageFirstEntry("t");
  EXPECT_EQ(Check(),
            "t_code_key|index entry matches no row|1|NULL\n"
            "t_rank_key|index entry matches no row|1|NULL");
}

TEST_F(CheckFunctionTest, FindsDuplicateKeys) {
  DamageFirstEntry("t", {"\1", "b", "\1", "\2", "\2"});
  EXPECT_THAT(Check(), testing::AllOf(testing::HasSubstr("t_code_key|duplicate key|1|"),
                                      testing::HasSubstr("t_rank_key|duplicate key|1|")));
}

TEST_F(CheckFunctionTest, FindsWrongValues) {
  const auto list_objects = [&] {
    return Query(
        "SELECT string_agg(object_name, ' ' ORDER BY object_name) FROM tusker_check('t') WHERE problem !~ "
        "'index'");
  };
  DamageFirstEntry("t", {"\7", "\xc3", "\1", "\11", "\2"});
  EXPECT_EQ(list_objects(), "code t_pkey t_rank_check twice");
  DamageFirstEntry("t", {"\1"});
  EXPECT_THAT(Check(), testing::HasSubstr("code|null value in a not-null column|1|Key (id)=(1)"));
}

}  // namespace
}  // namespace tusker::sql
