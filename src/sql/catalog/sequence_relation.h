#pragma once

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

// Gives a table of kind kSequence the columns and the one row that SELECT reads from a sequence.
void DefineSequenceRelation(Table& sequence);

}  // namespace tusker::sql
