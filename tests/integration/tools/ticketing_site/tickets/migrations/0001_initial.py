from django.db import migrations, models


class Migration(migrations.Migration):
    initial = True
    operations = [
        migrations.CreateModel(
            "Event",
            [
                ("id", models.AutoField(primary_key=True)),
                ("name", models.CharField(max_length=40, db_index=True)),
                ("sold", models.SmallIntegerField(null=True)),
            ],
        ),
        migrations.CreateModel(
            "Place",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("event", models.ForeignKey("tickets.Event", on_delete=models.CASCADE, related_name="seats")),
                ("number", models.CharField(max_length=5)),
                ("price", models.DecimalField(max_digits=6, decimal_places=2)),
                ("note", models.TextField(null=True)),
            ],
        ),
    ]
