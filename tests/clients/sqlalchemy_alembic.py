"""Alembic migrates an empty database to the models, and then finds nothing more to change."""

import datetime
import os

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata, produce_migrations
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy.dialects import postgresql
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column


class Base(DeclarativeBase):
    pass


class Event(Base):
    __tablename__ = "event"
    id: Mapped[int] = mapped_column(sa.Identity(), primary_key=True)
    title: Mapped[str] = mapped_column(sa.String(80), unique=True, server_default="untitled")
    settings = mapped_column(postgresql.JSONB, comment="Limits")
    created: Mapped[datetime.datetime] = mapped_column(server_default=sa.func.now())


class Seat(Base):
    __tablename__ = "seat"
    id: Mapped[int] = mapped_column(primary_key=True)
    event_id: Mapped[int] = mapped_column(sa.ForeignKey("event.id", ondelete="CASCADE"))
    number: Mapped[int]
    state = mapped_column(sa.Enum("free", "sold", name="seat_state"), server_default="free")


sa.Index("seat_number", Seat.event_id, Seat.number, unique=True, postgresql_where=Seat.number > 0)
sa.Index("by_title", Event.title, postgresql_ops={"title": "varchar_pattern_ops"})
sa.Index("by_hash", Event.title, postgresql_using="hash")
sa.Index("by_settings", Event.settings, postgresql_using="gin", postgresql_ops={"settings": "jsonb_path_ops"})

engine = sa.create_engine(sa.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql+psycopg"))
with engine.begin() as connection:
    context = MigrationContext.configure(connection, opts={"compare_server_default": True})
    for step in produce_migrations(context, Base.metadata).upgrade_ops.ops:
        for operation in getattr(step, "ops", [step]):
            Operations(context).invoke(operation)
    print(compare_metadata(context, Base.metadata))
    inspector = sa.inspect(connection)
    for table in ("event", "seat"):
        for reflect in (inspector.get_columns, inspector.get_indexes, inspector.get_foreign_keys):
            print(*reflect(table), sep="\n")

with Session(engine) as session, session.begin():
    session.add(Event(title="Fête", settings={"limit": 4}))
    for number in (1, 2, 1):
        session.execute(
            postgresql.insert(Seat)
            .values(event_id=1, number=number)
            .on_conflict_do_update(
                index_elements=["event_id", "number"], index_where=Seat.number > 0, set_={"state": "sold"}
            )
        )
    seats = sa.select(Seat.number, Seat.state).join(Event).where(Event.title.ilike("FÊTE"))
    print(session.execute(seats.order_by(Seat.id).with_for_update(of=Seat)).all())
Base.metadata.drop_all(engine)
