#include "sql/catalog/stored_catalog.h"

#include "common/check.h"
#include "common/error.h"
#include "common/units.h"
#include "memory/accountant.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/row_security.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/character_locale.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using Kind = CatalogChange::Kind;

constexpr std::string_view kFormatVersion = "1";
// The same encoding, for an entry that c96bea4 would misread because it skips unknown fields. It refuses this
// version.
constexpr std::string_view kGuardedFormatVersion = "2";
// Likewise for an entry that 0.2.1 would misread, because it has a type or a kind of relation that came
// later.
constexpr std::string_view kTypesFormatVersion = "3";
// Every entry of a database with the Unicode locale names it in this column, so that creating a database
// writes nothing and concurrent schema changes share no row. Version 0.1 had only the C locale, and no such
// column.
constexpr int kLocaleColumn = 2;

struct StoredEnum {
  UserType type;
  std::vector<std::pair<int64_t, std::string>> labels;
  TUSKER_FIELDS(type, labels)
};

template <typename T>
const T& GetObject(const CatalogChange& change) {
  return *static_cast<const T*>(change.object.get());
}

bool IsLaterType(Oid type) {
  if (IsArrayType(type)) type = GetElementType(type);
  return type >= oid::kUserEnd || type == oid::kXml || type == oid::kCidr || type == oid::kBit ||
         type == oid::kVarbit;
}

bool UsesLaterTypes(const CatalogChange& change) {
  if (change.object == nullptr) return false;
  if (change.kind == Kind::kUserType) return IsLaterType(change.oid);
  if (change.kind == Kind::kRoutine) {
    const auto is_later = [](RoutineType type) { return type.domain_oid != 0 || IsLaterType(type.oid); };
    const auto& routine = GetObject<Routine>(change);
    return is_later(routine.result_type) ||
           std::ranges::any_of(routine.parameters, is_later, &RoutineParameter::type);
  }
  if (change.kind != Kind::kTable) return false;
  const auto& table = GetObject<Table>(change);
  return table.IsType() || std::ranges::any_of(table.columns, [](const Column& column) {
           return IsLaterType(column.GetType().GetDeclared().oid);
         });
}

std::string_view ChooseFormatVersion(const CatalogChange& change) {
  if (UsesLaterTypes(change)) return kTypesFormatVersion;
  bool is_guarded = false;
  if (change.object != nullptr && change.kind == Kind::kTable) {
    const auto& table = GetObject<Table>(change);
    is_guarded = table.has_row_security || table.forces_row_security || !table.policies.empty() ||
                 IsSecurityInvoker(table) || std::ranges::any_of(table.indexes, &Index::IsExclusion) ||
                 std::ranges::any_of(table.constraints, &Constraint::has_linked_char_and_text);
  } else if (change.object != nullptr && change.kind == Kind::kSchema) {
    is_guarded = std::ranges::count(GetObject<Schema>(change).extensions, kBtreeGistExtensionName,
                                    &Extension::name) > 0;
  }
  return is_guarded ? kGuardedFormatVersion : kFormatVersion;
}

std::string EncodeObject(const CatalogChange& change) {
  switch (change.kind) {
    case Kind::kSchema:
      return Encode(GetObject<Schema>(change));
    case Kind::kTable:
      return Encode(GetObject<Table>(change));
    case Kind::kRoutine:
      return Encode(GetObject<Routine>(change));
    case Kind::kRole:
      return Encode(GetObject<Role>(change));
    case Kind::kPrivileges:
      return Encode(GetObject<ObjectPrivileges>(change));
    case Kind::kStatistics:
      return Encode(GetObject<TableStatistics>(change));
    case Kind::kSetting:
      return Encode(GetObject<DatabaseSetting>(change));
    case Kind::kUserType: {
      StoredEnum stored{GetObject<UserType>(change)};
      for (const EnumLabel& label : stored.type.labels) stored.labels.emplace_back(label.rank, label.name);
      return Encode(stored);
    }
  }
  TUSKER_UNREACHABLE();
}

template <typename T>
std::shared_ptr<T> DecodeAs(std::string_view bytes) {
  std::optional<T> object = Decode<T>(bytes);
  if (!object.has_value()) ThrowError(sqlstate::kDataCorrupted, "a catalog entry is malformed");
  return std::make_shared<T>(std::move(*object));
}

std::shared_ptr<const void> DecodeObject(Kind kind, std::string_view bytes,
                                         const VirtualTableRegistry& virtual_tables) {
  switch (kind) {
    case Kind::kSchema:
      return DecodeAs<Schema>(bytes);
    case Kind::kRoutine:
      return DecodeAs<Routine>(bytes);
    case Kind::kRole:
      return DecodeAs<Role>(bytes);
    case Kind::kPrivileges:
      return DecodeAs<ObjectPrivileges>(bytes);
    case Kind::kStatistics:
      return DecodeAs<TableStatistics>(bytes);
    case Kind::kSetting:
      return DecodeAs<DatabaseSetting>(bytes);
    case Kind::kTable: {
      std::shared_ptr<Table> table = DecodeAs<Table>(bytes);
      if (table->kind == TableKind::kSequence) virtual_tables.DefineSequenceRelation(*table);
      return table;
    }
    case Kind::kUserType: {
      const std::shared_ptr<StoredEnum> stored = DecodeAs<StoredEnum>(bytes);
      for (const auto& [rank, name] : stored->labels) stored->type.labels.push_back({rank, name});
      return std::make_shared<UserType>(std::move(stored->type));
    }
  }
  ThrowError(sqlstate::kDataCorrupted, "the catalog has an entry of unknown kind {}", static_cast<int>(kind));
}

// Without its object.
CatalogChange DecodeEntryKey(std::string_view key) {
  ByteReader reader(key);
  CatalogChange change{.kind = static_cast<Kind>(reader.Read<uint8_t>())};
  change.oid = reader.ReadBigEndian<Oid>();
  change.setting_name = reader.GetRemaining();
  return change;
}

CatalogChange DecodeEntry(std::string_view key, transaction::RowView row,
                          const VirtualTableRegistry& virtual_tables) {
  if (row.GetColumnCount() < 2 ||
      (row.GetColumn(0) != kFormatVersion && row.GetColumn(0) != kGuardedFormatVersion &&
       row.GetColumn(0) != kTypesFormatVersion)) {
    ThrowError(sqlstate::kDataCorrupted, "the catalog has an entry whose format version is not {} to {}",
               kFormatVersion, kTypesFormatVersion);
  }
  CatalogChange change = DecodeEntryKey(key);
  if (!row.IsNull(1)) change.object = DecodeObject(change.kind, row.GetColumn(1), virtual_tables);
  return change;
}

// Lets the size grow ahead of the entries, which are charged only when all have been decoded.
class LoadPacer {
 public:
  LoadPacer(memory::Accountant& accountant, bool is_replica)
      : accountant_(accountant), is_replica_(is_replica) {}

  void CountEntry(int64_t encoded_bytes) {
    // An estimate of the decoded size: a table's descriptor expands most, and long texts not at all.
    unchecked_bytes_ += 2 * encoded_bytes + std::min(16 * encoded_bytes, 64 * kKiB);
    if (unchecked_bytes_ < kMiB) return;
    const int64_t bytes = std::exchange(unchecked_bytes_, 0);
    while (!accountant_.WaitForRoom(bytes, timeout_ns_)) {
      if (is_replica_) ThrowError(sqlstate::kOutOfMemory, "the catalog does not fit the replica's size");
      // A writer cannot serve without its catalog, so only its cap stops the load, and not a lower grant.
      const bool fits_cap = accountant_.GetFreeBytes() >= bytes;
      timeout_ns_ = fits_cap ? 0 : kSecond;
      if (fits_cap) return;
    }
  }

 private:
  memory::Accountant& accountant_;
  const bool is_replica_;
  int64_t unchecked_bytes_ = 0;
  int64_t timeout_ns_ = (is_replica_ ? 1 : 10) * kSecond;
};

}  // namespace

void StoreCatalogChange(transaction::Transaction& transaction, const CatalogChange& change) {
  const transaction::TreeId tree = transaction.GetEngine().GetCatalogTree();
  std::string key(1, static_cast<char>(change.kind));
  AppendBigEndian<Oid>(key, change.oid);
  key += change.setting_name;
  if (change.object == nullptr && change.oid != kPublicSchemaOid) return transaction.Erase(tree, key);

  transaction::RowBuilder row;
  row.AddColumn(ChooseFormatVersion(change));
  if (change.object == nullptr) {
    row.AddNull();
  } else {
    row.AddColumn(EncodeObject(change));
  }
  if (GetCharacterLocale() == CharacterLocale::kUnicode) row.AddColumn(GetCharacterLocaleName());
  transaction.Put(tree, key, row.Finish());
}

std::vector<CatalogChange> ListChangesToSnapshot(transaction::Transaction& transaction,
                                                 const VirtualTableRegistry& virtual_tables,
                                                 memory::Reservation& reservation) {
  constexpr size_t kDecodedBytesPerByte = 8;
  const CatalogSnapshot initial(virtual_tables);
  // All are removed first, because one may have taken another's name.
  std::vector<CatalogChange> changes;
  std::vector<CatalogChange> additions;
  transaction.VisitChangedEntries(
      transaction.GetEngine().GetCatalogTree(), {},
      [&](std::string_view key, const transaction::RowView* row) {
        reservation.Grow(
            static_cast<int64_t>(4 * sizeof(CatalogChange) +
                                 (row != nullptr ? kDecodedBytesPerByte * row->GetBytes().size() : 0)));
        const CatalogChange& removal = changes.emplace_back(DecodeEntryKey(key));
        if (row != nullptr) {
          additions.push_back(DecodeEntry(key, *row, virtual_tables));
        } else if (const Schema* schema = initial.FindSchema(removal.oid);
                   schema && removal.kind == Kind::kSchema) {
          additions.push_back({Kind::kSchema, removal.oid, "", std::make_shared<Schema>(*schema)});
        }
        return true;
      });
  std::ranges::move(additions, std::back_inserter(changes));
  return changes;
}

std::vector<CatalogChange> LoadCatalog(transaction::Engine& engine, memory::Accountant& accountant,
                                       const VirtualTableRegistry& virtual_tables) {
  transaction::SessionState session(0);
  transaction::Transaction transaction(engine, session);
  transaction::Statement statement;
  transaction.BeginStatement(statement, {.is_rerunnable = false});
  std::vector<CatalogChange> changes;
  transaction::Cursor cursor;
  cursor.Open(transaction, engine.GetCatalogTree(), {}, {.view = transaction::ReadView::kLatest});
  bool has_locale = false;
  LoadPacer pacer(accountant, engine.IsReplica());
  while (cursor.Next()) {
    pacer.CountEntry(std::ssize(cursor.GetRow().GetBytes()));
    changes.push_back(DecodeEntry(cursor.GetKey(), cursor.GetRow(), virtual_tables));
    has_locale |= cursor.GetRow().GetColumnCount() > kLocaleColumn;
  }
  SetCharacterLocale(has_locale || changes.empty() ? CharacterLocale::kUnicode : CharacterLocale::kAscii);
  return changes;
}

}  // namespace tusker::sql
